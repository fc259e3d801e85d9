# Bulk files that were retained for an absent replica refused a resync

- **Found by** a model's reading of [an earlier fix](retained-log-starves-groups.md), and reproduced in the simulator.
- **Symptom.** A standby with one node down had received two large catch-ups. Its resync of 5 MiB was refused with 3.5 MiB free, beside 10 MiB of log that it would have discarded.
- **Cause.** Only an archive's own bytes counted as available, because layers may share its bulk files.
- **Fix.** Its bulk files count too if no layer refers to any of them.
- **Cost.** Each checkpoint of a group with retained log lists its layers' files. The credit ends with the archive's deletion, which can shortly precede that of its bulk files, so a resync
  that relies on it can cause a thinning.
- **Test.** `RetainedLogSpaceTest.doesNotRefuseAResyncAfterCatchUpsThroughBulkFiles`.
- **Rejected.** A credit for each bulk file: a later entry can put such a file into a layer, and the credit would then outlast the archive.
