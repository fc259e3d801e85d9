# A takeover that has acted ends as `failed`

Found by a model tester of 0.4.0, with `table_turnover_fails_done_takeover`. The group handled 256 requests while the takeover waited for its server, and the controller was then killed.

**Cause.** Only the group's request table had the result until the servers were ready.

**Fix.** The controller logs the result in the job as soon as the command has acted, and a successor continues with the wait. That covers failovers, restores and drills too.
Keeping the entry in the table would have changed the effect of released log entries.

**Test.** `RequestTableTurnoverTest`.

**Cost.** A stored field, from feature level 2, and one more batched job event for groups with managed servers.
