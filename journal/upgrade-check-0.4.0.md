# Upgrading to 0.4.0 under load, and rolling on from it

## Question

`ReleasedDataIT` opens the recorded data of each release, but no client runs during it. Do the changelog's steps work on a running
cluster of 0.3.0? And can the next upgrade roll, which no two builds had tried?

## Method

A local cluster of 3+3 nodes of 39542fc8 had five groups: one active in each region, one split with a writer on each side, one with a held
backup in both regions, and one whose resync was unfinished on a link of 2 Mb/s. Six clients wrote through `@EPOCH`, repeated each unanswered
write, and compared a read with their own image after each write.

1. Each region was killed and started on 0.4.0, with 15 s in which the regions ran different releases.
2. Each node in turn got SIGTERM, and started on a build with feature level 2, protocol version 6 and another release number, but no other change.
3. The split was resolved, and every disk and each copy of every backup compared. A takeover during a cut then exposed the standbys' disks, which were compared too.

## Results

The machine was shared, at a load of about 100, so the times are upper bounds.

| | fd538111 | d238def0 |
|---|---|---|
| Acknowledged writes; wrong bytes | 42,458; 0 | 36,404; 0 |
| From a region's SIGKILL until its writes resumed, with the nodes started one after another | 19 and 22 s | 18 and 16 s |
| The unfinished job | Done, with no further command | The same |
| Longest wait of a client during the rolling upgrade, with its reconnection | 1.2 s | 1.1 s |
| Feature level | Rose in each region at its third node | The same |
| A node of 0.4.0 that started afterwards | Refused | The same |

**Found.** That refusal was printed as an unexpected failure with a stack trace. It is now one line.

**Wrong guesses.** A first run waited for a second copy that a group with `split_mirroring: false` never gets. `status` gave 84 MiB left for
two groups of 32 MiB, which is the documented upper bound: it adds the running delta and the next one.

No feature is gated by a level yet, so this shows the handshake, the rise and the refusal, but no format that waits for its level.

## The archive, and 2 cores

The README's incident passed from the lab archive, outside a checkout. `./custody demo` passed twice from a fresh clone on 2 vCPUs, while other work saturated the remaining 30.

On those 2 vCPUs, all 4,442 unit tests ran. One failed, because with a single fork an earlier test had fixed ZooKeeper's padding at 64 MiB; 384f4050 corrects that.
Only 8 of the 68 classes of process tests ran to their end there. `FlappingLinkIT` was stopped after its first round had taken 683 s. Two cases of `ResyncReportsIT` failed, and both pass on 32 cores. Neither was changed, or run on 2 cores of an idle machine.

| Case | Failure |
|---|---|
| `stuckGroupBlocksNoOther`, in both runs | Its 3,000 groups were not all mirrored within 4 minutes. The nodes kept closing connections as stalled, as [160 overloaded nodes](real-machines.md) did |
| `keepsForkAndOlderBackupsThroughLongSplitAndSlowResync`, in one of two runs | An interrupted delta of 32 MiB took 44.3 MiB, where 44 are allowed |
