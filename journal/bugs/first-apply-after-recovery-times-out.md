# The first `group apply` in a recovered region without groups timed out

- **Found by** a model-run tester of recoveries, and reproduced on real processes.
- **Symptom.** After 30 s it failed with "the group's primary did not answer", and named neither the recovery nor the lost node.
- **Cause.** The first placements wait for every storage node, and the apply treated that as a slow election.
- **Fix.** If a group of the file still waits for stopped nodes after 10 s, the apply is refused, as it is for a new group in a region with groups. It names them in a `group recover` command.
- **Same mistake.** The command showed either refusal as an error with exit code 1, and omitted what the other region had applied. It now has a row for each group, and exits with 3.
- **Rejected.** Refusing before the placement exists: `group recover` records its decision there. Taking the members of `region recover` for lost storage nodes: one that is still booting may hold the group.
- **Limit.** The placement stays, without a spec, and is listed as unavailable until then. A dry run is refused only once it exists.
  The command begins every apply with a dry run, so refusing that would prevent the placement that `group recover` needs.
  `GroupRoutesTest.predictsRefusalOfFirstGroupAfterRegionRecovery` is expected to fail.
- **Tests.** `GroupRoutesTest.refusesFirstGroupAfterRegionRecoveryNamingStoppedNode`; `GroupCommandsTest.reportsTheOtherRegionsChangesBesideARefusalOfTheFile`.
