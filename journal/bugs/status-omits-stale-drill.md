# `custody status` omitted a drill with stale clients

- **Found by** a model tester (`status_omits_stale_drill`).
- **Symptom.** After `group recover --accept-data-loss`, a drill refused every write, and the status named no stale client.
- **Cause.** The command read only the selection of all groups, which has no drills.
- **Fix.** It reads the drills too. The console was not changed.
- **Cost.** One more request to each region, which asks only the drills' primaries.
- **Test.** `StaleDrillStatusTest` failed before the fix.
