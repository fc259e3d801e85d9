# Requests starved for NBD memory

- **Found by** independent, model-run tests of NBD clients, and of suspected faults of the core.
- **Symptom.** A 32 MiB request never ran while `nbdcopy` read another disk of the group. Four held `strict` groups with ten connections
  each blocked a healthy group of their shard.
- **Cause.** Deep queues refilled ahead of a waiting client, and first requests had fixed limits that three groups could fill.
- **Fix.** A group's waiting clients are served in order and before its deep queues. Every limit is a share of what other groups leave free.
  A request that only other groups keep out has no turn, so it does not block its group's small requests.
- **Failed attempt.** A strict order let one large request block its group's small reads behind a paused reader, as a model-run tester showed.
  A connection's first request can now pass in a separate 5 MiB.
- **Cost.** A shard's limit rose from 128 to 160 MiB. The shares shrink with each stalled group: dozens of them on one shard and node,
  each with megabytes outstanding, still leave room only for ever smaller requests.
- **Tests.** `MemoryBudgetTest`: `servesALargeRequestBeforeAnotherClientRefillsItsQueue`, `leavesSixMebibytesBesideFourStalledGroupsWithManyConnections`.
