# Two unknown figures were reported as 0

Found by a model tester's reading of 0.4.0, without a script.

**Cause.** `status --json` summed `stored_bytes` over the groups that had answered, which gave 0 for a silent region. `custody_rpo_breached_groups` counted an unknown age only with a fork, and so omitted `no_common_snapshot`.

**Fix.** The sum is null unless all the region's groups have answered, and the gauge counts that protection.

**Test.** `UnknownStoredBytesTest`, and `SampleGaugesTest.countsAGroupWithoutCommonSnapshotAsBreached`. They were not run without the fix.

**Cost.** A program that reads `stored_bytes` must accept null.
