# A takeover's age compared two regions' wall clocks (R10)

- **Found by** an independent, model-run test of lag and status: "0.0 s earlier" with 45 s of writes missing.
- **Cause.** `StandbyCompleteness` subtracted the sender's snapshot time from the standby's wall clock, and kept its own evidence as a wall-clock time.
- **Fix.** The age comes only from this primary's monotonic clock and the peer's answer. A standby asks after each completed delta, so that the figure stays as close as
  the snapshot's time was. Without such evidence, as after a failover during the cut, the message gives a time and names its clock.
- **Cost.** One more exchange of reports for each delta.
- **Related.** `restart-resets-write-age.md` covers the sender's `lag_seconds` and `age_seconds`.
- **Test.** `RecoveryReportTest.ageIgnoresTheWallClocks`. Its helper now also reads the form with a time; the limits are unchanged.
