# One failed poll ended `custody login`

- **Found by** a model tester of 0.4.0, with `failed_poll_ends_login`.
- **Symptom.** The command exited after one 503 of the provider.
- **Cause.** The outage was a 401.
- **Fix.** It is a 503, and both clients poll until 12 in a row have failed.
- **Cost.** None.
- **Test.** `LoginCommandTest.pollsAgainAfterAnOutage`.
