# A bitmap's base expired under its reader

A model tester of 0.4.0 found it, with the script `bitmap_base_expires_under_reader`. `BLOCK_STATUS` got `EIO` after 10 s of reads.

**Cause.** The connection renewed only the attached backup.

**Fix.** Its claim covers both.

**Cost.** Two more log entries.

**Tests.** `ReaderClaimTest.keepsTheBaseOfABitmapUntilItsLastReaderDisconnects`.
