# Storm benchmark

## Problem

The time to protection is the figure that versions are compared by. It must be impossible to improve by reporting
`protected` early or by losing data, and measuring it must not slow the run.

## Decisions

- **The link is cut the moment the last group is reported protected.** The simpler order (stop the writers, wait for a
  lag of 0, then cut) would give a standby that was reported too early the time to catch up.
- **Ongoing writers keep one write outstanding per group.** With pipelined writes, a legal snapshot is any subset that
  respects acknowledgement order. With serial writes it is a prefix, and the last write that is visible identifies it.
- **The standby must hold all the divergence**, although the definition of `protected` would let it lack writes younger
  than 60 s. Otherwise a short cut could score without moving any data.
- **The model stores no data.** A block is a function of its write's seed and its address.
- **Protection is polled, and the error is reported.** Times recorded by the nodes would be more precise, but would
  trust the system under test and would not exist in older versions. The error was 0.1 to 0.3 s on the mean, which
  matters against a mean limit of 0.2 s and not against one of several seconds.

- **Phases over a partition, and no coordinator.** On real machines the operator already has a way to run a command on many
  hosts, and has to act between the steps anyway. Every process derives its groups' writes from the seed, so only
  acknowledgement times pass between phases, as files. A local run calls the same steps in order.
- **The verifier does not know when the cut was.** It reports the prefix that each standby holds, and the audit compares
  the first missing write with the time of the last protection afterwards. This also measures the recovery point.
- **Two link limits.** With servers writing, the whole link is not available to the resync, and a ratio against it can
  never reach 1. The shared limit subtracts only what the model says had to be sent first. In one run (100 Mb/s, north
  surviving, 1.5 MB/s of writes, a 70 s cut, load average about 40) the two were 25.7 s and 33.9 s, and the last group took
  36.4 s with the link busy for 36.1 s.
- **The fence is bracketed by writes.** Reads would be cheaper, but only a refused write proves the fence, and writes in
  flight at the seal also test the backup. They start at the heal, because 600 groups at 250 ms are 2,400 writes a second.
- **The reference latency is taken before the cut**, with the mirror running. Its writes are a finite, seeded list, so
  they join the model without being recorded. A 12 s window on a loaded machine gave a p99 of 335 ms against 83 ms in
  the storm. Other work or the rewrite of the freshly loaded data may have caused that; it was not isolated.
- **An old build is measured by the new benchmark**, which starts it with its own `local up`. Running each commit's own
  benchmark would have limited comparisons to the flags of the baseline. The first attempt failed because the job request
  had gained a key, which the old API refuses; benchmarks now send only the original keys.

## Wrong guess

Database pages were meant to compress like the SQLite order table measured earlier, 2.07:1 with zstd level 1. A test
with the JDK's deflate gave 1.69:1, so 20% free space was added to each page, and deflate rose to 2.10:1. But zstd 1
then gave 2.60:1, which would have flattered any later compression result. The full pages had been right, at 2.09:1 with
zstd 1; the test had used the wrong codec as its yardstick. The free space was removed.

## Where the time went in the first runs

All on a machine with a load average of 35 to 85 on 32 cores.

- A profile (JFR) of one 4,000-group run showed no single hot spot in the stand-down. CBOR encoding and decoding of
  messages and log records was the largest item, about a fifth to a third of the nodes' Java samples.
- With 50 groups at 10 Mb/s, the mean was 13.7 s against a limit of 7.0 s while the stand-down took 0.5 s. The likely
  cause, not isolated: transfers are ordered within each of the 12 shards, not across the region.
- Pinned to 2 cores that other work also used, 600 groups stood down in 8.8 s and the last was protected at 9.2 s.
- A takeover of 600 groups just after a cut took 4.3 to 5.3 s, and one of 100 groups about 2.4 s: each takeover waits
  up to 2 s for a peer that still counts as reachable, and a job dispatches 512 groups at a time.
- 4,000 idle groups cost each node 13 to 22% of a core and 720 to 870 MiB resident, and 79 KB/s on the link in each
  direction.

## The first full-size runs

The figures are in journal/performance-0.1.0.md, "On 8 cores". What they showed:

- The region-wide scheduler gains nothing over the baseline at 400 Mb/s on 3+3 nodes, where per-shard ordering was already close.
  With servers writing it was no better, and in one run worse (last fence 4.8 against 1.9 s). Its gain is at 64 nodes.
- The stand-down is what improved: 1.8 to 2.5 s against 5.4 s with 4 GB diverged on the loser.
- Pacing the backup comparison removed the relapses at 400 Mb/s (63 groups before, none after), but the one run at 1,600 Mb/s
  before it took 15.5 s, and the three after it 19 to 25 s. The machines differ, so this may be noise; it has not been isolated.
- The first runs with writers failed with NO_SPACE on a 24 GB disk that the baseline fitted, until the log shrank with the free space.
- An early snapshot from 4 MiB on let a delta start between a cut and its detection. Up to 4.7 MB of the loser's data then
  crossed after the heal. `LargeDiskIT` caught it. A delta of 1 MiB or more now waits for a fresh answer from the peer.

## The full scenario and the peers on 32 cores

Measured at the commit "Align the repeated timers of an event loop", on one idle machine. A round of the peers alternated with
a full storm, three times; no run was repeated or left out. These are the raw summaries. A target is `[name, measured, limit, met]`,
a link limit is `[payload bytes, mean seconds, last seconds]`, and `usage` is `[CPU seconds, device bytes read, device bytes written]`.

```text
south, 40 ms, seed 1
{"verified":true,"disks":64500,"mismatches":0,"targets":[["last_fence_seconds",1.1969,2,true],["last_protection_seconds",42.3861,44.8942,true],["mean_protection_seconds",5.1068,5.8905,true],["unsplit_last_protection_seconds",2.6587,4.1482,true],["unsplit_relapsed_group_count",0,0,true],["write_latency_p99_ratio",15.0043,2,false],["estimate_max_error_ratio",0.088,0.2,true]],"stand_down":1.1046,"fencing":{"last_accepted_seconds":0.9452,"last_refused_seconds":1.1969},"protection":{"mean":5.1068,"p50":2.5668,"p99":29.9007,"max":42.3861},"link_limit":[2024792064,3.3734,40.4958],"shared_limit":[2024792064,3.383,40.8517],"n2s":143605251,"s2n":2053374162,"p99":0.0836,"reference_p99":0.0056,"relapsed":0,"unsplit_max_age":5.173,"unsplit_limit":1.9529,"lost_age":41.4958,"usage":{"north":[112.84,0,10948825088],"south":[99.93,0,8007819264]}}
north, 80 ms, seed 2
{"verified":true,"disks":64500,"mismatches":0,"targets":[["last_fence_seconds",0.8611,2,true],["last_protection_seconds",44.2057,47.1435,true],["mean_protection_seconds",6.3927,8.1572,true],["unsplit_last_protection_seconds",3.6371,4.1335,true],["unsplit_relapsed_group_count",0,0,true],["write_latency_p99_ratio",3.029,2,false],["estimate_max_error_ratio",0.0401,0.2,true]],"stand_down":0.7209,"fencing":{"last_accepted_seconds":0.6097,"last_refused_seconds":0.8611},"protection":{"mean":6.3927,"p50":3.3424,"p99":34.646,"max":44.2057},"link_limit":[2024669184,3.9551,40.4934],"shared_limit":[2024669184,5.3541,42.9939],"n2s":2192122821,"s2n":7692295,"p99":0.0326,"reference_p99":0.0108,"relapsed":0,"unsplit_max_age":5.547,"unsplit_limit":1.9395,"lost_age":5.0474,"usage":{"north":[82.05,4096,9058521088],"south":[59.2,0,9166430208]}}
both, 80 ms, seed 3
{"verified":true,"disks":64500,"mismatches":0,"targets":[["last_fence_seconds",0.8074,2,true],["last_protection_seconds",22.9324,24.5844,true],["mean_protection_seconds",3.6477,4.8574,true],["unsplit_last_protection_seconds",3.4372,4.0858,true],["unsplit_relapsed_group_count",0,0,true],["write_latency_p99_ratio",10.6965,2,false],["estimate_max_error_ratio",0.1195,0.2,true]],"stand_down":0.7085,"fencing":{"last_accepted_seconds":0.5244,"last_refused_seconds":0.8074},"protection":{"mean":3.6477,"p50":2.4964,"p99":16.0946,"max":22.9324},"link_limit":[2020745216,1.7948,21.4254],"shared_limit":[2020745216,2.4847,21.5089],"n2s":1077284538,"s2n":1087628946,"p99":0.0755,"reference_p99":0.0071,"relapsed":0,"unsplit_max_age":5.397,"unsplit_limit":1.8962,"lost_age":5.0035,"usage":{"north":[71.38,4096,7349338112],"south":[64.38,0,7179939840]}}
```

The peers, in the order of their runs, as seconds; bytes transferred; CPU seconds:

| Case | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Custody | 1.29; 260,594,347; 12.87 | 2.57; 260,637,191; 17.00 | 5.52; 260,997,490; 19.61 |
| Custody, capped | 6.90; 260,681,369; 23.34 | 6.22; 260,725,653; 21.47 | 5.68; 261,062,484; 22.19 |
| QEMU, capped | 11.08; 506,202,240; 2.7 | 11.27; 507,610,803; 2.7 | 11.19; 505,044,961; 2.9 |
| QEMU | 1.65; 507,242,432; 2.1 | 1.93; 508,513,140; 2.4 | 1.69; 506,670,590; 2.2 |
| rsync | 3.74; 805,385,208; 21.0 | 4.34; 811,385,999; 25.7 | 3.44; 805,713,678; 19.7 |
| Ceph | 18.35; 4,555,609,786; 67.8 | 18.95; 4,555,638,642; 74.3 | 20.10; 4,555,987,360; 77.9 |

Custody's payloads were 260,059,136, 260,100,096 and 260,448,256 bytes.

- Ceph took 9.4 to 12.1 s in earlier runs on another machine of this size, so the ratio depends on the machine. Against those
  times, Custody's median would be 3.7 to 4.7 times sooner, below the target of 5.
- Custody's uncapped time grew from round to round, and its capped time shrank. In the second and third round, the uncapped
  run directly followed the deletion of a full storm's data. Whether that slowed the disk was not tested.
- With south surviving, a standby lacked a 41.5 s old write at the audit, against 5 s in the other runs. That is within the RPO,
  and was not investigated.

## Storms on a nearly full volume

After the path around the log and the gradual admission had landed, the storm of database pages on 8 cores and 24 GB finished later
than before. Each pair ran on one machine, and "before" is "Record the confirmation of the repeated write".

| | Before | After |
|---|---|---|
| Last group, s; the link needs 19.3 | 24.4, 22.9, 21.1 | 29.2, 24.3, 23.9 |
| Worst error of the estimate | 23%, 22%, 16% | 61%, 65%, 44% |
| Standby's CPU-seconds | 88, 100, 71 | 61, 54, 58 |

With 1 GB diverged and 150 MB of other data the new build took 10.8 and 10.4 s, against 9.7. So the tail is probably the slowing of
writers below half of the headroom, which the six nodes reach together on this disk. That was not confirmed by a profile, and was left.
The full scenario also needs more space than it did: over 38 GB during its verification, against about 32.
