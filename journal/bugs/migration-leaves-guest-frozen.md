# A guest that migrated during a freeze was never thawed

Found by a model tester of 0.4.0 (`migration_leaves_guest_frozen`). The thaw ran on the former host.

**Cause.** A migration did not know of a freeze.

**Fix.** The source sends nothing while a freeze is ordered or its script holds the lock, which also covers a restarted node. A migrating server refuses a freeze.

**Test.** `ServerHandoverTest.migrationWaitsForTheThawAndFailsWithoutOne`, `FreezeProcessTest.countsAsRunningUntilTheThaw`.

**Cost.** A migration waits for the thaw, and fails after 2 minutes.
