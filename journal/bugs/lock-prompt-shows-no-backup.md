# `backup hold --until` locks backups that its prompt has not shown

Found by a model tester of 0.4.0, by reading. It has no script.

**Cause.** The command asked before it resolved the selection, and then sent the selection itself. The hold cannot be ended early.

**Fix.** It asks after the dry run, names the backups, and submits them as `confirmed_ids`. Any other match fails unchanged.

**Test.** `BulkBackupCommandsTest.resolvesSelectionOfLockBeforeItsPrompt` shows the order. The confirmed IDs need a terminal, and have no test of their own for a hold.

**Cost.** None.
