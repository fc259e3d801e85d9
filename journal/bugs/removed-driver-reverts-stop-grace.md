# The removal of a driver undid a raised `stop_grace`

- **Found by** a model that read the code; reproduced by its test.
- **Symptom.** A running server got the grace that it had started with.
- **Cause.** Only a start recorded it.
- **Fix.** Each inspection does. After a restart of the node, the record's value still applies.
- **Cost.** None.
- **Test.** `ProcessDriverTest.keepsARaisedStopGraceAfterItsDriverWasRemoved`.
