# A slow import was taken for a node's failure

- **Found by** a model tester of 0.4.0, with `paced_import_times_out`.
- **Cause.** A batch of 32 MiB had a fixed timeout of 30 s, even while it advanced.
- **Fix.** The import leaves a node only after 30 s without any reply, and only if the group neither paces nor holds its writes.
- **Tests.** `PacedUploadTest.keepsConnectionWhileRepliesArrive` (expected to fail before) and `leavesSilentNodeUnlessWritesAreHeld`.
- **Cost.** A frozen node is noticed after up to 60 s, or after the pacing ends.
