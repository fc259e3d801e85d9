# After two takeovers by an operator, losing only the witness held the other side's writes

- **Found by** a model developer, as the remainder of [the first fix](witness-outage-holds-split-group.md), and reproduced in the simulator.
- **Cause.** An active region granted a lease only in its first epoch, because its custody record does not show whether an earlier one was automatic.
- **Fix.** Only a standby takes over automatically, so it looks up the first held epoch in the group's history.
- **Cost.** None. If the history has dropped that event, the other side still needs the witness.
- **Tests.** `WitnessOutageTest.lossOfWitnessHoldsNoWriteAfterOperatorsTakeover` with two takeovers, and `lossOfWitnessHoldsNoWriteAfterATakeoverInEachRegion`, which passed before too.
- **Changed test.** The operator's second takeover in `automaticTakeoverKeepsWritesHeldWithoutWitness` never ran, because `Site.forceTakeover` does nothing in an active region. It now runs.
