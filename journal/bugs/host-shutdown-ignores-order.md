# A host's shutdown stopped a database before its application had flushed

Found by a model tester of 0.4.0 (`host_shutdown_ignores_boot_order`). `node stop-servers` signalled all servers at once.

**Cause.** The driver reported every instance as exiting once the marker existed.

**Fix.** `ShutdownOrder`, which all shards share, releases an instance once the higher boot orders of its group, and the host's servers of its dependants, have exited or timed out. Directives now carry `start_after`. A silent monitor or a migration no longer prevents the stop, and the command names its kills.

**Test.** `ProcessDriverTest.shutdownStopsDatabaseOnlyAfterApplicationHasExited`, `ShutdownOrderTest`.

**Cost.** A shutdown takes the sum of its stages, plus up to 1 s for each.

Servers on other hosts are not ordered, because they keep running.
