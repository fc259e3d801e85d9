# `"dry_run": ""` ran the job

- **Found by** a model tester of 0.4.0, with `quoted_dry_run_is_audited_as_accepted`.
- **Symptom.** `"true"` was a dry run that the trail called `accepted`, and `""` acted.
- **Cause.** Jackson coerced scalars, and the audit's scanner did not.
- **Fix.** The API coerces no scalar, and `dry_run` cannot be null.
- **Cost.** A client that sends `4` for `"4"` gets 400.
- **Test.** `AuditRoutesTest.refusesValueOfAnotherType`.
