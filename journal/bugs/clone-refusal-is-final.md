# A refused restore as a new group could not be retried with its request ID

- **Found by** a model's reading of the code.
- **Symptom.** After `limit_exceeded` from the new group, each retry with the same ID got the same refusal, against the documentation.
- **Cause.** The new group logs a refusal so that a delayed copy cannot act, but the request had no attempt number.
- **Fix.** `CreateClone` carries the number, and a later attempt is decided again unless an earlier one has acted.
- **Test.** `CloneRetryTest`.
