# Overwrites hid a blocked resync from its alert

- **Found by** a model tester of the unreleased fixes, with `overwrites_hide_stalled_resync`.
- **Symptom.** During a cut, `custody_resync_remaining_bytes` rose and fell under a writer, and `CustodyResyncStalled` takes any decrease for progress.
- **Cause.** A blocked resync reports an estimate that counts overwritten blocks until they are merged.
- **Fix.** While the resync is blocked, the gauge keeps the estimate's maximum.
- **Cost.** One entry in a node's memory for each such group. A change of primary is still one decrease.
- **Test.** `SampleGaugesTest.remainingBytesDoNotFallWhileAResyncIsBlocked`.
