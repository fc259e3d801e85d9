# Verifying peer branches

## Problem

A peer branch puts the other side's history beside a region's live disks, and a seal moves it onto them. The design gave one
rule for that move: adopt a snapshot that the peer listed at the check, or a descendant of the newest one listed. The only model
in the repository treated the peer as a constant, and no test read a branch. These checks were written apart from the feature,
from its rules and its public status.

## The model

`model/custody.pml` is in Promela, like the replication model, so it adds no language or linter.

- **Messages.** Keeping every message in the network forever multiplies the states by the subsets of messages. Instead any number
  arrive at once or never, and a bounded number arrive arbitrarily late. One late message was enough for every counterexample.
- **Features.** Releases, restores, losses, discards, copies and partial deltas are switches. Six combinations have 0.4 to 0.9
  million states each. Compiling the 22 variants without a rule takes longer than all the searches. A search with every
  switch on had no violation in 186 million hashed states, and was stopped unfinished after 18 minutes on a loaded machine.

| First draft | Counterexample | Rule now |
|---|---|---|
| A child of the newest listed snapshot is adoptable | North sends B1, stands down, takes over at the fork F and lists only F. B1 is a child of F, so south adopts the history that north abandoned | A snapshot that exists at the check must be listed. A later one must come from the checked epoch or a higher one |
| Only a delta older than the *staged* one is refused | S2 is acknowledged, so the sender drops S1. The branch is discarded, a duplicate of F to S1 completes, and the regions have no common snapshot | The newest branch delta is remembered beyond its branch |

Both were suspected by reading. The wrong guess was that the second rule concerns branches only: the model showed the same
duplicate completing on the *standby*, after a seal that adopted nothing.

## The simulator

The simulated link reorders by at most 300 ms, which is shorter than any stand-down followed by a takeover. `BranchSimulation` can
also replay every link message up to 12 s late.

| Finding | Frequency |
|---|---|
| After a second copy and a new split at the same fork, a duplicate of the sealed history completed in the new branch. Its source no longer retained it, so it became a spurious backup. The model has no property against that | 2 of the first 50 seeds |
| Without a common snapshot, queued copies waited for a base that the peer never had | 1 of 2,000 seeds |

| Planted bug | Failing seeds of 50 |
|---|---|
| `branch-reaches-live-disks` | 50 |
| `second-copy-omits-branch` | 48 |
| `branch-backup-has-request-time` | 36 |
| `stale-branch-adopted` | 30 |
| `branch-discarded-without-answer` | 12 |
| `branch-counts-as-handover` | 7 |
| `branch-age-omits-unsent-snapshots` | 6 |
| `delayed-branch-delta-accepted` | 0 |

The last is the model's second counterexample. Random schedules did not reach it, so `DelayedBranchChunkTest` follows the trace.

A simulated group holds 34 KB, less than the fluctuation of its log, so a small capacity cannot separate "too small for a branch"
from "too small for a write". The scenario pins the free space at 1.9 to 3 reserves instead. It therefore tests the thresholds, and
not that a discard frees space.

## The history checker

A client cannot read a branch, so `--branches` makes it visible in two ways: `keep_branch`, and a forced takeover right after a
seal. "The result is comparable with the survivor's state" is too weak a test of an adoption, because an abandoned snapshot
descends from the fork to which the survivor returned. The test is that the result has no write from before the survivor's epoch
that the survivor lacked at that epoch.

With 2 MiB disks, no delta exceeded 6.3 MB. `--disk-size 32MiB --groups 2` gave deltas of 121 MB, and 64 MiB with three groups
188 MB, for 12 GB of files. Under a load average of 200, the former reached 62 MB.

| Planted bug, one run each on a loaded machine | Violated promises |
|---|---|
| `stale-branch-adopted` | `EXACT_ADOPTION` (6), `HONEST_LAG`, `RECOVERY` |
| `branch-reaches-live-disks` | `FRESH_READ` (5,090), `CRASH_CONSISTENCY`, `EXACT_BACKUP` and three more |
| `branch-age-omits-unsent-snapshots` | `HONEST_BRANCH_AGE` (20) |
| `second-copy-omits-branch` | `KEPT_BACKUP` (36) |
| `payload-of-later-entry`, with 32 MiB disks, two runs | `CRASH_CONSISTENCY` (2 and 4) |

The last corrupts only a follower's copy, so the checker finds it only if a fault then makes that follower primary.
