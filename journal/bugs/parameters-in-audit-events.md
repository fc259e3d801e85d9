# Audit events showed parameters' values

- **Found by** a model tester of 0.4.0, without a script.
- **Symptom.** A viewer read a replaced password in `change_spec` events and in `group history`.
- **Cause.** `SpecDifference` formatted parameters like any other key.
- **Fix.** Events store `hidden`. The API removes the values from events that earlier releases stored.
- **Cost.** The trail says only that a parameter changed.
- **Test.** `SpecAuditTest.omitsParameterValues`, `AuditRoutesTest.hidesParameterValuesThatAnEarlierReleaseStored`.
