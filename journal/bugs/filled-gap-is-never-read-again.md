# A log that had been extended across its gap was never read again

- **Found by** a model tester of the unreleased fixes, with `filled_gap_is_never_read_again`. Release 0.4.0 has no gaps.
- **Symptom.** Two nodes got read errors for one log page during a start. After the errors had ended, a restart did not resume the group, and `group recover` would have given up intact writes.
- **Cause.** A start read a gap again only if the log still ended where the gap began. `GapFiller` had appended other replicas' entries.
- **Fix.** It also reads the gap of a log that has grown within that term. It skips the entries that the log has, and appends the rest. A record that would replace an appended entry leaves the gap in place.
- **Test.** `ReadErrorTest.laterStartReadsGapAgainAfterItWasPartlyFilled`.
- **Cost.** None.
