# Servers started on a host that was shutting down

Found by a model tester of 0.4.0 (`shutdown_order_ignored_on_new_host`). A failover started a server on a standby host after `node stop-servers`.

**Cause.** The command set no marker without the directory `servers`, so that root would not own it.

**Fix.** It creates the directory, with the data directory's owner.

**Test.** `ProcessDriverTest.shutdownPreventsTheFirstStartOnAHost`.

**Cost.** None.
