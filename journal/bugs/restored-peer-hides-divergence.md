# A peer from old media hid the current side's divergence (L20)

- **Found by** an independent, model-run test of custody and resync: the only current side showed 0 B diverged, and `--prefer-written` kept the stale one.
- **Cause.** `SharedHistory.findLikelyFork` took any peer record of an old epoch for an outdated one, and assumed its own oldest snapshot as the fork.
- **Fix.** While that assumption is in use, `ForkCheck` asks the peer afresh. An answer that lists none of the region's snapshots is logged as `RuleOutFork`, for all the callers.
- **Rejected.** Believing only a record that `provesRollback` confirms: a restored region that writes soon passes its former log index.
- **Limit.** In that case the assumption lasts one round trip longer than the first report.
- **Test.** `RestoredRegionTest.reportsNoForkWhenTheFormerSenderReturnsFromOldMedia`, with and without such writes.
