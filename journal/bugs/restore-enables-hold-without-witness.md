# A restore enabled `hold` without a witness

A model tester of 0.4.0 found it, with the script `restore_enables_hold_without_witness`. The next cut stopped all writes.

**Cause.** The restore installed the backup's `on_isolation`.

**Fix.** It keeps the present policy.

**Cost.** None.

**Tests.** `RestorePolicyTest.restoresOnlyTheServersAndNamesTheirChanges`.
