# Points expired during a stalled export

A model tester of 0.4.0 found it, with the script `points_expire_during_stalled_export`. The resumed command found neither point.

**Cause.** The lease ended with the HTTP response.

**Fix.** A download logs a claim on both points, which only time ends.

**Cost.** An exported or verified backup expires 3 to 6 hours later at the earliest.

**Tests.** `ReaderClaimTest.keepsAPointAndItsBaseForHoursAfterTheReaderFallsSilent`.
