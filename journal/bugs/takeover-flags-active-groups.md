# A takeover of all groups flagged those that were already active

Found by a model tester of 0.4.0, in the console. With one region down, the survivor's own groups got a new epoch, and counted as possibly split until the peer returned. Nothing said so.

**Cause.** An active region may always raise its epoch, which selects the survivor of a split and releases held writes. The dialog submitted the whole selection.

**Fix.** The dialog skips and names the groups that are already active, unless their writes are restricted. The command line still acts on them, and each result says that the group was already active and is now flagged.

**Test.** `outage.test.js`: "skips a group that is already active in a takeover", and `RecoveryReportTest.takeoverSaysThatTheGroupWasAlreadyActive`.

**Cost.** Raising an active group's epoch without a resync plan needs the command line.
