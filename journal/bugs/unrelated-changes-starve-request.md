# Unrelated changes starved a takeover or an apply

- **Found by** a model-run review (the apply), and an independent, model-run test of the fixes (the takeover). Both are regressions of the fix for abandoned requests.
- **Symptom.** Beside 134 changes a second to other groups, or 25 with an 80 ms round trip, a takeover exited with 4 after 2 minutes. So did an apply of 2,000 groups beside 50.
- **Cause.** One count covered all changes, and any change superseded every request whose client had read the count before.
- **Fix.** The count's znode also holds, for each kind of change and each of 256 buckets of names, the count of its latest change (`ChangeTable`). A request is
  superseded only through the cells of its `ChangeScope`. Its write is still conditional on the count, but the node checks the table again and repeats it.
  A submission that fails supersedes its own copies.
- **Rejected.** Reusing the slow step's result in the repeat leaves the round trip in the window. A second count for applies still lets small ones starve a large one.
- **Cost.** Each change reads and writes 5 KiB by compare-and-set. A constant stream of related changes to the same groups, or to one in the same bucket, can still
  delay a request until the command times out, having changed nothing.
- **Regression.** An independent, model-run test showed that an apply then no longer superseded a resync or a release, which undid it. Any change of its groups now
  supersedes every job but a takeover (`laterApplySupersedesJobThatGivesUpCustody`).
- **Open.** The same test starved an apply of 300 groups with 45 to 100 changes a second, because its names occupy most buckets (`applyOfOtherGroupDoesNotSupersedeLargeApply`,
  expected to fail). By reading, a large job and its cancellation are exposed likewise. Not tried: a bounded list of the latest changes with exact names.
- **Tests.** `ChangeRequestsTest.isSupersededOnlyByRelatedChange`, `storesTakeoverThatUnrelatedChangeOvertakes`, `appliesFileThatUnrelatedChangeOvertakes` and
  `failedSubmissionSupersedesItsCopy`.
