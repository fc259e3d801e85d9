# Frequent changes starve a large `group apply` (open)

- **Found by** a model-run review of the change count, and reproduced on a local cluster.
- **Symptom.** A file of 2,000 groups was applied within 4 s beside 1, 5 and 15 other changes a second. Beside 50 a second, the command exited with 4 after
  2 minutes, having changed nothing. Each rate was run once, on a loaded machine.
- **Cause.** One count covers all changes, and an apply is superseded by any that begins while its file is sent and its groups are read.
- **Considered.** Reusing the groups' states in the repeat, as a job's submission does, leaves the upload and the parsing in the window. A second count
  for applies and deletions still lets small applies starve a large one. Ordering requests in each group needs counts in jobs and logs, which differ between
  the regions and are rolled back by a region recovery. Dropping the check lets an abandoned apply recreate a deleted group, which is worse.
- **Test.** `ChangeRequestsTest.appliesFileBesideFrequentUnrelatedChanges`, expected to fail.
