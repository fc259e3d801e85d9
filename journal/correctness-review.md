# An independent review of correctness

## Problem

The simulator passed, but it never changed a spec, pinned a snapshot, restored a whole region or stepped a clock. A reader
who wrote none of the code went through custody, mirror, group, gateway, jobs and replication, looking for lost writes, wrong
answers, halts and stuck groups. No way to lose an acknowledged write was found.

## Defects

| Defect | Evidence before the fix | Fix |
|---|---|---|
| A label or parameter with an unpaired surrogate (`"\ud800"` in JSON) passed validation, and the CBOR encoder throws on it. On a shard's loop that halts the node | The exception, in the codec alone; the halt was not run | The encoder substitutes U+FFFD; stored text is refused (`CborTest`, route tests) |
| A restored standby whose log had grown back to exactly the known index was taken as unchanged | `protected` with lag 0 for the test's 120 s, while the standby lacked a mirrored write | A record at the same index supersedes if it differs (`DivergenceTest`, `RestoredRegionTest`) |
| A sender restored from old media numbers its deltas below the one that the standby has staged | `catching_up` for the test's 120 s | The standby discards a staged delta that the sender does not retain (`RestoredRegionTest`) |
| Age used the wall clock alone | Age 0 s after 70 s, following a backward step or a failover to a slower clock | `WriteTimes` (`WallClockTest`) |
| Without a common snapshot, the oldest local one was reported as the fork | 0 diverged bytes instead of 12,288 | No fork, all stored blocks, unknown lag (`DivergenceTest`) |
| A primary without followers kept every poll and every query of the peer | 1,002 and 541 queued in 1,000 s, per group | Limits of 32 per request type and 16 queries (`StalledGroupTest`) |
| A primary that resumed from a pause took the missing heartbeats for a cut, and left enforcement | A write was acknowledged 81 s after the oldest unmirrored one, with an RPO of 60 s | A pause restarts the grace periods (`LagEnforcementTest`) |
| `in_sync_replicas` listed members that must still catch up | Reading | They are omitted (`GroupRoutesTest`) |
| A dry run overwrote the space reserved for a resync | Reading; no test | It no longer does |

The equal index was first dismissed as too rare to matter, and then appeared by accident in a test of something else. A
restart and one peer record add two entries, which is as many as a small delta had.

For the clock, the first idea was a logged group time that never runs backwards. One node that is briefly a year ahead would
move it for good, and no later downtime would be counted. Each replica now notes monotonic times in memory, and the log is
unchanged. The time before a replica applies a write, as across a restart, still depends on the wall clocks.

## Suspicions that proved wrong

The simulator now grows disks, adds disks of the maximum size (differently on each side of a split) and writes to their last
bytes, digests pinned snapshots across seals and reseeds, makes dry runs, and creates a group in one or both regions during a
cut, with a takeover or release before seeding. None of that failed in 3,200 seeds, nor in 3,000 with enforcement.

- A reused disk number shows no old data: the seal returns the blocks and the layout to the fork together.
- No command was found that can throw while it is applied. The primary applies each to its proposed state first.
- No reply was found that never comes. Scans end, fresh queries expire, and a stop ends with its grace period.
- Zero-length requests are refused at the gateway. A group with 4,096 disks was checked by reading only.
- The production codec decoded or refused 50,000 mutations of each captured message under a 256 MiB heap. The samples cover
  every message, request and reply type (`MessageFuzzTest`).

## The change to `FaultScenario.repairRegion`

The test is as strict as before. The repair phase waits for the old condition and one more, under the same timeout, so it can
only fail more often. `hasConverged` was rearranged into an equivalent form. The fault mix, seeds and checks are unchanged.
What no longer occurs is a second disk failure while the first disk is still damaged, which the scenario's own statement of one
failed disk at a time always excluded. One side effect: the new condition reads every replica, which reports damage and starts
its repair. The phase therefore cannot show that the scrub alone finds damage, but it never asserted that.

## Open

- Handlers trust a message that has a valid checksum and decodes. One with a missing component, from a defective or hostile
  node, can halt the receiver. The fuzz test covers the codec, not the handlers.
- A delta that needs a block lost on every replica never completes, and enforcement then holds the group's writes until the
  policy is changed to `report`. Found by reading.
- A standby without space is reported as `catching_up`, which does not say why.
- A status reply holds every backup's spec. By estimate, some twenty backups of a spec at all its size limits would exceed the
  40 MiB frame, and the encoder throws on that. The request table also grows by one entry per request, for good.
- The replica planner counts a member that must still catch up as settled. That can start a move early, but replication
  drops no copy until all the listed replicas are verified.
