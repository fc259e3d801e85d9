# A retry was audited under the first operator's name

- **Found by** a model tester of 0.4.0, with `retry_is_audited_as_first_operator`.
- **Symptom.** Bob's retry stood a group down in the name of Alice, whose token was revoked.
- **Cause.** Only the job's definition had an operator.
- **Fix.** From feature level 2 a retry stores its operator, which its attempt carries.
- **Cost.** None.
- **Test.** `JobSubmitterTest.sendsEachAttemptInTheNameOfItsOperator`.
