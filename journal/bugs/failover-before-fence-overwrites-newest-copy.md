# A failover before the fence overwrote the newest copy

- **Found by** a model tester of 0.4.0, with `failover_before_fence_overwrites_newest`.
- **Symptom.** After `region recover`, a group resumed without 8 of 16 blocks, and the intact copy was rebuilt.
- **Cause.** A member that ran through the recovery stored a proposal from its outdated view before the fence, and logged an entry in that term.
- **Fix.** Proposals and the controller's changes wait until the connection's generation is known, and older ones are dropped. A request can already be queued in the client, so no node acts on a placement whose zxid is of a later generation than its content.
- **Cost.** One ZooKeeper write before the first failover after each reconnection.
- **Test.** `ZooKeeperRegionTest.neitherStoresNorShowsChangeThatPredatesRegionRecovery`, which does not depend on the race.
