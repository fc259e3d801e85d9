# The console lost a choice of survivor when its takeover skipped epochs

- **Found by** reading, after the fix in [replacement-reissues-epochs.md](replacement-reissues-epochs.md). It was not reproduced on a cluster.
- **Cause.** After an interrupted Apply, the console recognised its own takeover by an epoch that it computed from the plan's row.
  With both sides below an epoch floor, the real epoch is about 1,000 higher, so the choice was dropped. No wrong side could be kept.
- **Fix.** The choice stores the epoch that the takeover's dry run returned.
- **Elsewhere.** `PlanRules.assumeTakeover` computes an epoch in the same way, for a dry run only, where it only has to exceed the loser's.
- **Tests.** `model.test.js`, "keeps an applied choice after its own takeover, but not in a later split"; `review.test.js` covers the reload.
