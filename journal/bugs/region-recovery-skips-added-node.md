# After a region recovery, groups did not wait for an added node

- **Found by** a model tester of 0.4.0, with `region_recover_skips_added_node`.
- **Symptom.** A group resumed from outdated copies while the newest was on a node whose registration the recovery had lost.
- **Cause.** The comparison took the storage nodes from the recovered catalog.
- **Fix.** The prompt lists the nodes, and `--nodes` adds others. No group resumes until that confirmation is stored, and it then waits for the named nodes or `--lost`.
- **Cost.** If the node that took the order fails, the command must be repeated. Nothing can reveal a node that the operator omits; its copy is kept.
- **Test.** `RecoveryTest.waitsForNodeWhoseRegistrationTheRecoveryHasLost`, `CatalogRollbackTest.waitsForOperatorsListOfNodesAfterRegionRecovery`.
- **Adapted script.** Its `region recover` also passes `--nodes north-1,north-2,north-3,north-4,north-5`. Nothing else changed.
