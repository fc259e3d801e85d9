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

The figures are in docs/performance.md, "On 8 cores". What they showed:

- The region-wide scheduler gains nothing over the baseline at 400 Mb/s on 3+3 nodes, where per-shard ordering was already close.
  With servers writing it was no better, and in one run worse (last fence 4.8 against 1.9 s). Its gain is at 64 nodes.
- The stand-down is what improved: 1.8 to 2.5 s against 5.4 s with 4 GB diverged on the loser.
- Pacing the backup comparison removed the relapses at 400 Mb/s (63 groups before, none after), but the one run at 1,600 Mb/s
  before it took 15.5 s, and the three after it 19 to 25 s. The machines differ, so this may be noise; it has not been isolated.
- The first runs with writers failed with NO_SPACE on a 24 GB disk that the baseline fitted, until the log shrank with the free space.
- An early snapshot from 4 MiB on let a delta start between a cut and its detection. Up to 4.7 MB of the loser's data then
  crossed after the heal. `LargeDiskIT` caught it. A delta of 1 MiB or more now waits for a fresh answer from the peer.
