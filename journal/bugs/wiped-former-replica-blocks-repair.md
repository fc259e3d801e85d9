# A wiped former replica blocked a requested rebuild

- **Found by** a model tester, on four nodes. It was a regression of [an earlier fix](named-replica-copied-as-intact.md).
- **Symptom.** `group rebuild` named two replicas, and the third failed and was replaced. It then started with an empty disk, which the manual said ends the wait. The repair stayed `queued`. The group accepted writes, and nothing was lost.
- **Cause.** `FollowerSet.awaitsIntactSource` counts `formerReplicas`, and excused only followers without intact ranges. A former replica is no follower, and `ReplicaPlanner` takes back only a node with a complete copy.
- **Fix.** During that wait the primary asks the running former replicas for their copies, as a log comparison does. It takes one with an empty log out of `formerReplicas`, if that boot still runs and the placement has not changed since the question.
- **Cost.** One query every 10 s during the wait.
- **Rejected.** Having the controller drop a node that lists no copy: a late or partial list would let a named replica's image replace the right copy. The answer to a survey names the placement's version that the node has seen.
- **Open.** `group recover --lost NODE --accept-data-loss` does not end the wait, because `planRemoval` gives up no copy. It also prints "loses nothing", although only the named copies remain. By reading, a former replica with a damaged range blocks the repair until it is wiped or removed.
- **Tests.** `RepairTest.replicaThatAwaitsRequestedRebuildIsCopiedOnceTheReplacedNodeIsWiped` had been expected to fail. `replicaThatAwaitsRequestedRebuildIsNoSourceWhileTheReplacedNodeRestartsWithItsCopy` checks that a node with its copy stays.
