# Credit that follows the standby's commits

## Problem

A transfer could keep 56 MiB uncommitted at any rate. Behind a slow replica, commits then took tens of seconds, the primary dropped waiting chunks, and the sender's
timeouts grew with the latency. [Two storms on 32 + 32 machines](bugs/storm-with-a-starved-node.md) took 65 and 125 s.

## Decision

Each acknowledgement carries `CommitCredit`: 4 MiB, plus what the standby commits in 2 s more than a lone chunk takes. The rate is measured over one chunk's whole latency,
because commits come in bursts, which defeated [an earlier attempt](bugs/slow-follower-received-chunks-twice.md). Only a chunk that is later than that target lowers the credit.

| `SlowFollowerRateTest`: 128 MiB, one follower at 16 Mb/s, simulated | Longest commit, s |
|---|---|
| A fixed 56 MiB | 29.0 |
| 4 MiB + 2 s (1e20f4a2) | 4.7 |
| 8 MiB + 2 s beyond a lone chunk's latency | 8.3, above a payload's timeout of 8 |
| The chosen rule | Under 8, as the test asserts |

On 32 + 32 machines, of which five had lost about two cores, the next storm took 39 s and did not stall. It also had the fix of the stall and other changes.

## With processes

3 + 3 nodes moved 800 MB in 8 groups, with TLS and 80 ms. A cgroup limited one losing node from the detection of the split on. These are single verified runs at load averages of 75 to 115,
and the 0.4.0 builds printed a line for each chunk.

| The node's cores | Build | Last group, s | Link bytes over the delta |
|---|---|---|---|
| 0.35 | 0.3.0 | 21.1 | 1.00 |
| 0.35 | 1e20f4a2 with chunks of 128 KiB | **27.0** | 1.00 |
| 0.12 | 0.3.0 | 11.3, and the job took 35 | 1.00 |
| 0.12 | 1e20f4a2 | **108** | 1.01 |

No transfer stood still on idle nodes. With 0.12 cores, the node set the pace of the last group at about 5 MB/s, for a time with the blocks inside the entries.
0.3.0 probably removed it from the in-sync sets, because it cannot have stored 800 MB in 11 s; that was not checked. **A starved node that stays in sync still costs minutes.**

## What failed, or was rejected

- **A target of 2 s in all.** Behind 2 s of other traffic's queue, the credit fell although that shortened no commit. `SlowNodeResyncTest` took 18.4 s for a limit of 15.
  Adding the lone chunk's latency, with a minimum of 6 MiB, still took 18.8 s. The chosen rule passes; it landed together with larger chunks, which also pass alone.
- **The unlogged bytes over the oldest one's age,** which needs no state. By reasoning, it allows the whole window before the first commit and after every burst.
- **The transfer's share of the `StagingBudget` as the maximum.** By reasoning, a few tiny deltas would take the window that a large one needs for reordering.

## The maximum, and one large group

`one_group` moves 5 GB at 10 Gb/s and 80 ms. The link needs 4.0 s, the emulator 4.2, and the target is 5.5. These are single runs on 32 idle vCPUs, with a line printed for each chunk.

| Limits | Protected, s | Uncommitted, MiB | Losing region's CPU-s |
|---|---|---|---|
| Unchanged, on another machine, whose memory had never been used | 7.5 | 100 to 120 | 91 |
| A maximum of 128 MiB, and 256 MiB for the path | 6.4 | 180 to 200 | 69 |
| Those, twice the staging budget, a first credit of 32 MiB, all entry nodes' stripe windows, and the rate of the last 100 ms | 7.0 | 120 to 210 | 69 |

Earlier runs of the unchanged limits took 6.9 s. The stand-down takes 0.3 s, and the ramp loses about 1 s. The rate then varies between 0.6 and 1.15 GB/s, and receipts take 100 to 200 ms.
Four or five unidentified threads were always busy, and a third to half of the machine was idle. The window is thus not the only limit, and the maximum stayed at 56 MiB, which also bounds memory.
The next step is to identify those threads.
