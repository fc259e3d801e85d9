# `group verify` read only the primaries

**Problem.** A follower with a hole in place of data passed `group verify` with exit code 0, and served zeroes after the next failover. Nothing could replace
one replica either, short of wiping its node. And for a restore under a deleted group's name, the command compared the deletion's empty snapshot, and
answered "identical (0 B)".

**Reaching a follower.**

| Option | Verdict |
|---|---|
| The primary collects its followers' digests | No. It needs its own table of calls, resends and timeouts |
| A log entry makes every replica digest a range | No. One entry per 32 MiB, and the answers still need a path back |
| The request names a node, and the existing client sends it there | Chosen. That replica renews the pin at the primary, which also tells it whether to wait for the pin |

A digest ends after exactly 8,192 data blocks, so equal replicas give equal answers and the client can ask all six at once. Reading and hashing run on
background threads; both ran on the event loop before.

**Replacing replicas.** Marking one replica at a time as damaged fails when two are wrong: in either order, one can be rebuilt from the other. `group rebuild`
therefore logs one entry that names them all. The command does not choose them by majority, because a truncated primary that seeded the standby is in a majority of four.

**Tests.** `ReplicaVerificationTest`, `GroupVerifyCommandTest`, `DifferingReplicaIT`.
