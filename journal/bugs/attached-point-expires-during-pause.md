# A point expired under a client of a paused node

A model tester of 0.4.0 found it, with the script `attached_point_expires_during_node_pause`. After a pause of 15 s, every read got `EIO`.

**Cause.** An attachment was a lease of 10 s in the primary's memory.

**Fix.** A claim is logged before the attach succeeds (`BackupClaims`).

**Cost.** Two log entries for each connection to a backup. An aborted one delays expiry by up to 6 hours, so the history checker accepts such a point.

**Tests.** `ReaderClaimTest.keepsAPointAndItsBaseForHoursAfterTheReaderFallsSilent`.
