# Unrelated changes starved a takeover or an apply

- **Found by** a model-run review (the apply), and an independent, model-run test of the fixes (the takeover). Both are regressions of the fix for abandoned requests.
- **Symptom.** Beside 134 changes a second to other groups, or 25 with an 80 ms round trip, a takeover exited with 4 after 2 minutes. So did an apply of 2,000 groups beside 50.
- **Cause.** One count covered all changes, and any change superseded every request whose client had read the count before.
- **Fix.** The count's znode also holds, for each kind of change and each of 256 buckets of names, the count of its latest change (`ChangeTable`). A request is
  superseded only through the cells of its `ChangeScope`. Its write is still conditional on the count, but the node checks the table again and repeats it.
  A submission that fails supersedes its own copies.
- **Rejected.** Reusing the slow step's result in the repeat leaves the round trip in the window. A second count for applies still lets small ones starve a large one.
- **Cost.** Each change reads and writes up to 17 KiB by compare-and-set. A request is repeated if its own groups, or more than 1,024 others, change during it. If that
  happens in every attempt, the command times out, having changed nothing.
- **Regression.** An independent, model-run test showed that an apply then no longer superseded a resync or a release, which undid it. Any change of its groups now
  supersedes every job but a takeover (`laterApplySupersedesJobThatGivesUpCustody`).
- **Second fix.** The same test starved an apply of 300 groups with 45 to 100 changes a second, because its names occupied most buckets. The 1,024 keys that changed last
  now have an entry each, under a 56-bit hash. Only an evicted entry goes to its bucket, so no change is ever forgotten. An entry for every group would take over 100 KiB.
- **Tests.** `ChangeTableTest`; `ChangeRequestsTest.isSupersededOnlyByRelatedChange`, `storesTakeoverThatUnrelatedChangeOvertakes`, `appliesFileThatUnrelatedChangeOvertakes`,
  `applyOfOtherGroupDoesNotSupersedeLargeApply` and
  `failedSubmissionSupersedesItsCopy`.
