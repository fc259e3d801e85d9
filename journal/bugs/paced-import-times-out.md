# A slow import is taken for a node's failure (open)

Found by a model tester of 0.4.0, with `paced_import_times_out`. No fix has been attempted.

**Cause,** according to the tester. A batch of 32 MiB has a fixed timeout of 30 s, even while it advances.

**Test.** `PacedUploadTest`, expected to fail.
