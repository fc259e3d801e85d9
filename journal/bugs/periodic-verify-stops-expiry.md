# A periodic `backup verify` kept every point for ever

A model tester who attacked the fixes for 0.5.0 found it, with the script `periodic_verify_stops_expiry`. With a verify every 2 hours, no point with `keep: 1h` had expired after 12 hours.

**Cause.** Each download renewed a shared claim of 6 hours that nothing ended, and the next run selected the points that the claim had kept.

**Fix.** Each reader has its own claim (`X-Reader-Id`, or else its IP address), which ends 2 minutes after the end of the backup's last disk is sent.

**Cost.** Two log entries for each backup that is read. A point still stays while it is read every 2 minutes, or every 6 hours without the end of its last disk.

**Tests.** `BackupRoutesTest.endsTheReadersClaimOnlyAfterTheLastDisk`, `ReaderClaimTest.expiresAPointSoonAfterItsLastDownloadHasFinished`.
