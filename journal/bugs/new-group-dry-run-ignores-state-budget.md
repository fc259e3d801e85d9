# The dry run of a new group ignored the state budget (partly open)

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** The dry run of a restore under a new name was `done`, and the restore was refused with `limit_exceeded`.
- **Cause.** The name has no placement, so no primary could be asked, and a dry run must not create one.
- **Fix.** At feature level 2, the dry run plans the replicas without storing them. For each planned node, a group of the same shard reports the usage there.
- **Wrong guess.** The shard was thought to be chosen at the placement. It follows from the name.
- **Rejected.** The source's shard as an estimate would refuse a restore that fits elsewhere. Usage in the nodes' storage reports could be a minute old, and would refuse a restore just after room was made.
- **Cost.** One plan and up to three requests for each such dry run. A usage that is unknown after 2 s counts as low.
- **Open.** A first drill and, by reading, a new group of `group apply`. Both come in thousands, so they need one plan for the whole request, and the sum of their specs.
- **Tests.** `SharedStateBudgetTest.predictsRefusalOfCloneOnFullShard` and `predictsRefusalOfCloneIfOneNodeIsFull`. `predictsRefusalOfDrillOnFullShard` is expected to fail.
