# The first `group apply` in a recovered region without groups timed out

- **Found by** a model-run tester of recoveries, and reproduced on real processes.
- **Symptom.** After 30 s it failed with "the group's primary did not answer", and named neither the recovery nor the lost node.
- **Cause.** The first placements wait for every storage node, and the apply treated that as a slow election.
- **First fix, which failed.** The apply placed the group, waited 10 s, and was then refused. The placement had to exist, because `group recover` recorded its decision there.
  So a refusal had an effect, and the dry run said `created`.
- **Fix.** `Region.checkGroupCreation` decides before anything is placed, for the dry run and the run. It also covers the other refusals that a dry run missed: fewer than
  three storage nodes, and a recovered region whose groups all wait. In a region without groups, `group recover --all` records the lost nodes under the recovery's own znode,
  so the declaration ends with the next recovery. A node that stops after the check makes the group `failed`, not refused.
- **Same mistake.** The command showed either refusal as an error with exit code 1, and omitted what the other region had applied. It now has a row for each group, and exits with 3.
- **Rejected.** Taking the members of `region recover` for lost storage nodes: one that is still booting may hold the group. `node remove` as the only way out: it is refused in a region of three nodes.
- **Tests.** `GroupRoutesTest.refusesFirstGroupAfterRegionRecoveryNamingStoppedNode`; `MaintenanceTest.refusesFirstGroupAfterRegionRecoveryUntilAllStoppedNodesAreDeclaredLost`;
  `GroupCommandsTest.reportsTheOtherRegionsChangesBesideARefusalOfTheFile`.
