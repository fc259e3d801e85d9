# A wiped former replica blocks a requested rebuild (open)

- **Found by** a model tester, on four nodes. It is a regression of [an earlier fix](named-replica-copied-as-intact.md).
- **Symptom.** `group rebuild` names two replicas, and the third fails and is replaced. It then starts with an empty disk, which the manual said ends the wait. The repair stays `queued`. The group accepts writes, and nothing is lost.
- **Cause.** `FollowerSet.awaitsIntactSource` counts `formerReplicas`, and excuses only followers without intact ranges. A former replica is no follower, and `ReplicaPlanner` takes back only a node with a complete copy.
- **Why it is open.** The controller could drop a former replica whose current boot reports no copy. That permits an image of a named replica to replace the others, so a late or partial report would destroy the right copy. No fix was tried so close to the release. Reverting would restore that loss.
- **Way out.** Stop the node, run `node remove`, and start it after the repair. `status` and the manual now say so, but `status` does not name the node.
- **Related.** `group recover --lost NODE --accept-data-loss` does not end the wait, because `planRemoval` gives up no copy. It also prints "loses nothing", although only the named copies remain. By reading, a former replica with a damaged range blocks the repair too.
- **Tests.** `RepairTest.replicaThatAwaitsRequestedRebuildIsCopiedOnceTheReplacedNodeIsWiped` is expected to fail. It has no controller, so a fix there needs a test of its own. `replicaThatAwaitsRequestedRebuildIsCopiedOnceTheWipedNodeIsRemoved` checks the way out.
