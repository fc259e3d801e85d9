# A replica that `group rebuild` had named was copied as intact

- **Found by** a model, from reading, and reproduced in the replication simulator.
- **Symptom.** Two replicas were named, and the third failed before it had removed them from the in-sync set. Its replacement was copied from a named one, both were rebuilt from that, and no mark remained.
- **Cause.** An image carries only the damage that its reads find, and a named replica reads without an error.
- **Fix.** The copy stores that its mark is an operator's (`rebuildRequested`, feature level 2). As a primary it sends no full image while a registered holder may have an intact copy.
  The move to the replacement thus never ends, so the third node keeps its copy, and rebuilds the others when it returns.
- **Cost.** The group has at most the two named copies until then. `node remove`, or [an empty disk](wiped-former-replica-blocks-repair.md), gives the third up, and a named copy then counts as intact. A third that returns after its changes are no longer tracked stays out of sync until it is given up.
- **Rejected.** Passing the mark on in the image: the move would end, and the third node would delete its copy. Applying the wait to every permanent mark: the image of a replica with a missing file already marks its receiver.
- **Tests.** `RepairTest.replicaThatAwaitsRequestedRebuildIsNoSourceWhileAnIntactCopyIsAbsent` failed before the fix. `replicaThatAwaitsRequestedRebuildIsCopiedOnceTheAbsentNodeIsRemoved` checks the way out.
