# The history checker

## Problem

The simulator shares its author's assumptions, and leaves out ZooKeeper, Netty, the NBD parser, HTTP and real processes.
The checker was written by a model that had read the requirements, the documents and the client libraries, but not the
service's protocol code. It read that code only afterwards, to plant bugs.

## Design

| Option | Outcome |
|---|---|
| A general linearizability search over blocks | Not built. A takeover legally returns to an older state, and a backup is a second legal home for a write, so most of the model would be exceptions |
| A checksum of each disk at quiet points | Not built. It cannot judge an unanswered write, or name the write that was lost |
| Self-identifying data and one writer per group and region | Chosen. Each image is located as a point in a writer's session, and sessions form a tree. "Is this write kept?" is then a walk up the tree, even if the write was overwritten later |

- An unanswered write could take effect at any later time, which would excuse almost any image. So each session first
  writes to a spare block of every disk. The product promises that this fences older writers, and the checker holds it
  to that.
- The newest write ID in an image locates it without a search. Zeroes carry no ID, so a round of zeroes must follow a
  round of data elsewhere.
- Lag cannot be observed on a standby. A reported lag is instead a claim about every later takeover, in either region.
- A scripted split and resync for each fault would cover one interleaving. Random operators on 8 groups cover many, and
  the schedule waits until the API shows both states.
- The cost is that concurrent writes never overlap, although they share blocks.

## Cutting off one node

All local nodes share one address. A relay cannot sit between ZooKeeper members, whose lists must be identical. Blocking
the node's connections as they appear would let every new one through for a polling interval, which might keep a
ZooKeeper session alive. So routing rules in a private network namespace drop all replies from the region's internal
ports, and allow them per connection once its owner is known. In the last seconds of each of four isolations, the isolated
gateways answered no read, and each other gateway 242 to 539.

## Planted bugs

One run each with `--faults pause,kill` and seed 1, on 32 shared cores. The numbers count violations.

| Patch | Promises violated |
|---|---|
| `backup-labelled-with-peer-epoch` | `BACKUP_LABEL` 20 |
| `delta-accepted-by-active-region` | `NO_LOST_WRITE` 19, `EXACT_BACKUP` 4, `GUARDED_STAND_DOWN` 24, `HONEST_LAG` 8, `TRANSPARENT_FAILOVER` 12 |
| `epochs-without-parity` | `UNIQUE_EPOCH` 4, `RECOVERY` 6 |
| `handover-without-final-snapshot` | `GUARDED_STAND_DOWN` 3, `RECOVERY` 6 |
| `lag-omits-unacknowledged-snapshots` | `HONEST_LAG` 9 |
| `partial-block-ignores-pipelined-writes` | `EXACT_BACKUP` 3, `CRASH_CONSISTENCY` 12, `FRESH_READ` 194 |
| `read-without-lease` | `FRESH_READ` 76 |
| `retried-takeover-acts-again` | `REQUEST_ACTS_ONCE` 20 |
| `seal-omits-head` | `EXACT_BACKUP` 19 |
| `stand-down-on-cached-peer-record` | `GUARDED_STAND_DOWN` 1 |
| `stand-down-without-epoch-comparison` | `GUARDED_STAND_DOWN` 2, `HONEST_LAG` 2 |
| `takeover-exposes-staged-delta` | `CRASH_CONSISTENCY` 3 |
| `write-acknowledged-before-commit` | `FRESH_READ` 2536, `HONEST_LAG` 4 |

The first version missed two of them:

- `takeover-exposes-staged-delta` passed. At 100 Mbit/s a delta was about one chunk, so no takeover met a staged one. The
  link now runs at 32 Mbit/s, below the writers' rate.
- `handover-without-final-snapshot` only stalled the run: the writes survived on a standby that had no common snapshot,
  so no image lacked them. The checker had no rule for becoming standby without a resync, and now has one.

The catches with 1 to 3 violations depend on timing, so a single run may miss them.

## Runs on the unmodified product

No run violated a promise. The machine's load average was between 35 and 125.

| Seed | Link, Mbit/s | Nodes per region | Groups | Node faults | Acknowledged writes | Backups |
|---|---|---|---|---|---|---|
| 1 | 100 | 3 | 8 | One kill | 15,322 | 12 |
| 2 | 100 | 3 | 8 | The default 5 | 47,210 | 52 |
| 3 | 100 | 3 | 8 | The default 5 | 58,623 | 51 |
| 4 | 100 | 4 | 8 | The default 5 | 67,732 | 53 |
| 5 | 100 | 3 | 8 | 4 isolations | 36,879 | 48 |
| 11 | 32 | 3 | 16 | All 6 kinds, twice | 201,221 | 205 |
| 12 | 32 | 4 | 16 | All 6 kinds, twice | 198,866 | 198 |
| 1, on 2 cores | 32 | 3 | 8 | The default 5 | 40,281 | 96 |
| 1, with lag enforcement | 32 | 3 | 8 | The default 5 | 46,519 | 38 |
| 13, with lag enforcement | 32 | 3 | 16 | All 6 kinds | 96,953 | 116 |

The planted bugs were run before lag enforcement existed. With it, `lag-omits-unacknowledged-snapshots` and
`takeover-exposes-staged-delta` were run again, and gave 11 and 5 violations.

## Independent rerun and review

A second reviewer, who wrote none of the code, ran new seeds once each at a load average of up to 190. None violated a promise.

| Seed | Nodes per region | Groups | Node faults | Acknowledged writes | Backups |
|---|---|---|---|---|---|
| 101 | 4 | 16 | The default 5, twice | 152,243 | 244 |
| 102 | 3 | 16 | The default 5, and 3 isolations | 114,305 | 199 |
| 103, after the reseed fix below | 3 | 8 | The default 5 | 61,104 | 55 |

These promises rest on other tests, because the checker does not test them:

- The 60 s bound on lag. It tests only that the reported lag is true.
- That a crash before the point of no return leaves servers running and the group flagged. It has no servers, and requires
  the flag only when the status itself shows an active peer.
- Power loss, full volumes and damaged blocks.

| Change to a fault test | Verdict |
|---|---|
| `LogRetentionTest`: 100 ms instead of 2 s | Stricter. The time is simulated, the full volume must be noticed sooner, and an assertion was added |
| `RepairTest`: the real exception | At least as strict. The assertion is the same, and the read must now fail too |
| `NbdClient`: TCP keepalive | As strict. A hung server's kernel answers the probes, so the request still times out. The cause of the 25 stalls remains an inference |
| `diverged_bytes` includes the order server's disk | Still an exact equality, but that term comes from the product's own allocation map |
| Report 8: a stalled follower | As strict. With the sender's fix removed it fails, at 2,346,672 bytes against 1 MiB |
| Report 9: lag enforcement | The old half is as strict. The new half also passed with `rpo_policy: report`, because the age falls below the RPO after each transfer. It now starts at an age of 14 s instead of 8 s, passes with `enforce` and fails with `report` |
| `Simulation.resolveGroup` | The original condition is back. `ReseedTest` fails if the seal does not wait for the peer |

The wait for the peer had a defect. If the sender was lost just after a standby's point of no return, the standby could
neither seal nor take over, and an empty replacement region ignored a standby's queries. The last copy was intact but
unreachable for good. The replacement now answers that query, and `ReseedTest` has the case. A reseed still has no backup
while its peer is silent; creating the backup first and deferring only the erasure would remove that limit.
