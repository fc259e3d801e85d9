# After `region recover`, the only current copy deleted itself

- **Found by** an independent, model-run test of maintenance and upgrade. A tester of the fix found the two later gaps.
- **Symptom.** The rolled-back placement did not name the node to which the group had moved. That node deleted its copy as it started.
- **Cause.** Deletion, truncation and rebuilding all trusted the placement, and a recovery could use only the nodes that it named.
- **Fix.** After a region recovery, the comparison asks every storage node (`CopySurveys`) and takes in a higher log. Each comparison
  records where it continued, and `CopyGuard` keeps a copy that ends beyond that point and names it in the placement. A node deletes a moved
  replica only once the named primary has answered it.
- **Failed attempts.** The first version kept an out-of-sync replica only if it had *applied* such an entry, to spare uncommitted tails. A
  restart forgets what was applied since the last checkpoint, so the only holder was still truncated. It also ignored kept copies in the
  controller and in `node remove`.
  Only the placement recorded a kept copy, so a second region recovery could forget it. The copy now records that too.
- **Cost.** A disk cannot tell an uncommitted tail from acknowledged writes. A primary that returns after `group recover --lost`, or whose
  successors all lost power before their term had a durable entry, keeps its copy until an operator gives it up. Without a spare node, the
  group has two copies meanwhile. The replication simulation, which forces the second case, needs that command in about one seed of 16.
- **Tests.** `RecoveryTest`, `RecoveryScenario` and `MaintenanceTest.replacesKeptCopyAndRemovesItsNodeOnlyByForce`; planted bugs
  `passed-over-copy-not-kept` and `recovered-placement-trusted`.
