# After a region recovery, groups did not wait for an added node

- **Found by** a model tester of 0.4.0, with `region_recover_skips_added_node`.
- **Symptom.** A group resumed from outdated copies while the newest was on a node whose registration the recovery had lost.
- **Cause.** The comparison took the storage nodes from the recovered catalog.
- **Fix.** The prompt lists the nodes, and `--nodes` adds others. No group resumes until that confirmation is stored, and it then waits for the named nodes or `--lost`.
- **Cost.** If the node that took the order fails, the command must be repeated. Nothing can reveal a node that the operator omits; its copy is kept.
- **Test.** `RecoveryTest.waitsForNodeWhoseRegistrationTheRecoveryHasLost`, `CatalogRollbackTest.waitsForOperatorsListOfNodesAfterRegionRecovery`.
- **Adapted script.** Its `region recover` also passes `--nodes north-1,north-2,north-3,north-4,north-5`. Nothing else changed.

## An omitted node cannot be detected

`RecoveryTest.waitsForAddedNodeThatTheOperatorOmits` stays expected to fail. Take two histories of a group on n1, n2 and n3. In both, n1 and n2 stop, the link is cut throughout, n3 later loses its disk, and the recovery uses a catalog from before the stop.

| History | While n1 and n2 are down |
|---|---|
| A | Nothing happens |
| B | n4 and n5 are added, receive the group from n3, and acknowledge writes. Both are down at the recovery |

Every disk, process and message that the recovery can reach is the same in A and B, including the peer region. So is the operator's answer, if it omits the nodes. Any rule therefore acts alike in both.
In A the group must resume, because no other node will ever come, and two complete in-sync copies are present. In B that loses sight of the writes. No timeout separates them, since n5 can stay down for any time.

Only the operator knows, and the prompt asks. What remains possible is done: n5's copy is kept and named when it returns.

With a working link, the peer's directory would name the added node until the recovered region overwrites it. That was not built: it is right only if the link was up since the addition, it names removed nodes otherwise,
and a list that is usually complete invites a confirmation without reading.
