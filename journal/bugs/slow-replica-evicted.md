# A resync evicted a slow replica, and one failure then ended the recovery point

- **Found by** an independent, model-run test of lag and status.
- **Symptom.** The group was `protected` on two copies. After one of them was killed, a takeover found 70 s of lag.
- **Cause.** The primary removed a member that delayed a resync.
- **Fix.** The detector, the removal and the handover for speed are gone. While entries advance, heartbeats also take the heartbeat
  connection, for up to 30 s after the last progress.
- **Failed attempts.** The removal alone changed nothing on real processes. The slow follower's heartbeats queued behind 16 MiB of entries
  on the shard's connection, so it was removed as failed. A limit of 8 s was still too short at 16 Mb/s.
- **Cost.** The slowest replica sets the rate. With one follower at 16 Mb/s, the whole reproduction (320 MiB) took 272 s where it had taken
  135 s, one run each on a loaded machine. If only a busy shard's connection fails, and the heartbeat connection works, the failure detector
  needs up to 32 s instead of 2 s. The real transport closes a dead connection first, which makes that [about 5 s](suspected-link-faults.md).
- **Tests.** `SlowMemberTest`.
