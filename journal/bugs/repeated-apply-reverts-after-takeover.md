# A repeated apply undid a later one after a takeover

- **Found by** a model tester of the unreleased fixes, with `repeated_apply_reverts_after_takeover`. A variant of [repeated-apply-reverts-after-failover](repeated-apply-reverts-after-failover.md).
- **Symptom.** The standby was down at the first attempt, and later took over and got another apply. Before the resync, the repeat restored the old labels and a shorter `keep` there.
- **Cause.** The first region had the request's record, but had seen no later change, so it predicted no conflict. The other had no record.
- **Fix.** An apply's dry run says whether it is a repeat (`repeated`). If it is in only one region, and that region's side already matches the file, the command refuses to update the other side.
- **Cost.** An apply that reached one side of a split needs a new request ID for the other. A program that calls the API itself must make this check too.
- **Tests.** `GroupApplierTest.repeatDoesNotReachTheOtherSideOfASplit`, `RepeatedRequestsTest.dryRunOfApplyTellsWhetherItIsARepeat`.
