# A resync plan counted a silent host's server as stopped

- **Found by** an independent, model-run test of managed servers.
- **Symptom.** With its host down, a running server showed as 0 under `SERVERS`, which the runbook uses to tell which side is in use, and as "stops 0 managed servers".
- **Cause.** The plan read only `running_servers`, which omits a host that does not answer.
- **Fix.** The table shows `0 + 1 unknown`, the file `NAME?`, and the totals count such servers. The console does the same.
- **Test.** `PlanCommandsTest.showsServerOfSilentHostAsUnknown`; `plan-costs.test.js`.
