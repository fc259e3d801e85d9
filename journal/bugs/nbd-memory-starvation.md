# Requests starved for NBD memory

- **Found by** independent, model-run tests of NBD clients, and of suspected faults of the core.
- **Symptom.** A 32 MiB request never ran while `nbdcopy` read another disk of the group. Four held `strict` groups with ten connections
  each blocked a healthy group of their shard.
- **Cause.** Deep queues refilled ahead of a waiting client, and first requests had fixed limits that three groups could fill.
- **Fix.** A group's waiting clients are served in order and before its deep queues. Every limit is a share of what other groups leave free.
  A request that only other groups keep out has no turn, so it does not block its group's small requests.
- **Failed attempt.** A strict order let one large request block its group's small reads behind a paused reader, as a model-run tester showed.
  A connection's first request can now pass in a separate 5 MiB.
- **Cost.** A shard's limit rose from 128 to 160 MiB.
- **Second fix.** The shares shrank with each stalled group, so about 40 held ones, each with a write of 4 MiB, left nothing. A sent write must keep its data
  for a resend, so it has to be stopped before it is read. Above 96 MiB, a connection's first large request now waits in the socket until its primary has
  confirmed that it would be served. That costs one round trip, and only above that mark.
- **Failed attempt.** A write was first admitted until its group was held. A model-run tester cut the link under 48 busy `strict` groups: all were held at once,
  each with an admitted write. Admission now ends 8 s before the hold, and at half of a short RPO, so such a writer stalls that much sooner.
- **Third fix.** A model-run tester blocked a healthy group with 48 strict groups of 16 busy disks each, because an admission did not expire while its request waited for memory.
  It now lasts 1 s. Groups that lost their quorum together still filled the shard with requests that had just been admitted. Those now share half of what is free, and count as
  ordinary holders after 5 s, when no stalled group has a valid admission left. Cost: beside such a stall, a large request can wait 6 s.
- **Rejected.** Sending a request to the end of its group's queue for each new admission would starve a large one beside a deep queue. It keeps its position for 2 s.
  Spilling stalled writes to the gateway's disk would remove the bound on the primary's heap.
- **Limit.** Groups that stall more than 5 s apart, each between an admission and its request's answer, halve the rest each time: four such events block a request of 4 MiB.
  Until it stalls, such a group cannot be told from a healthy one, so no bounded budget can serve one and refuse the other.
  `HeldGroupsTest.servesAHealthyGroupBesideFiftyThatStallAfterTheirAdmission` is expected to fail.
- **Open.** Groups have no order among each other. With 40 healthy groups of one shard, each repeating requests of 4 KiB to 8 MiB on six connections, those of 8 MiB waited
  for up to the whole run of 30 s, before and after the third fix. That fix raised the p99 of the 4 MiB requests from 4 or 5 s to 9 or 11 s (two runs each, on a shared machine).
  Not tried: letting the oldest request go first if only recent admissions keep it out. `MemoryBudgetTest.servesALargeRequestWhileManyGroupsRepeatSmallerOnes` is expected to fail.
  Considered, but not built: giving the shard's oldest waiter all released memory. If stalled groups hold what it lacks, it would block every healthy group for
  as long as the stall lasts, which is worse. Avoiding that needs the age of every holder and a timeout of the priority, and the waiter's own group may be held.
- **Tests.** `MemoryBudgetTest`: `servesALargeRequestBeforeAnotherClientRefillsItsQueue`, `leavesSixMebibytesBesideFourStalledGroupsWithManyConnections`;
  `keepsHalfOfTheFreeMemoryUntilAdmittedRequestsAreOverdue`; `HeldGroupsTest`; `StrictPolicyTest.admitsReadsButNoWritesWhileHeld`.
- **Superseded.** [Write credit](../write-credit.md) replaced this budget, and removed both the limit and the open case.
