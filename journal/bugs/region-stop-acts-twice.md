# One `region stop` stops the region again after its restart

- **Status.** Open.
- **Found by** a model tester, in 2 of 2 runs. A run that lost no response passed.
- **Trigger.** Put a TCP proxy before the region's API that discards the first response to `POST /v1/region/stop?dry_run=false`. Run `region stop --force --yes --request-id ID` through it. When all nodes have exited, start them again within the command's 2 minutes of retries.
- **Shows as** a second stop: all nodes exit with code 10, which systemd does not restart, and the command exits with 0. In one run without `--force`, the retry met replicas that were not yet in sync, and the command exited with 3, "refused", although it had stopped the region.
- **Cause** (read). `MaintenanceClient.stopRegion` retries through `OutageRetrier`, and each retry reads a fresh change count. The request has no request ID, and `StopOrder` records none.
- **Test.** `RepeatedMaintenanceTest.regionStopWithLostResponseActsOnce`, expected to fail. It covers only the client: a fix that sends the request ID also needs a test that the nodes recognize it after a restart.
