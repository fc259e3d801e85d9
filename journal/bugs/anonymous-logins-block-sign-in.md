# Anonymous requests blocked signing in

- **Found by** a model tester of 0.4.0, with `anonymous_logins_block_sign_in`.
- **Symptom.** 24 clients without a token made every `custody login` fail.
- **Cause.** All calls to the provider shared 8 permits, and their lack was a 401.
- **Fix.** Starts, polls and renewals each have permits and a fair queue. A wait of 3 s ends with 503, and the CLI tries the next node.
- **Cost.** Up to 24 calls to the provider from each node.
- **Test.** `OidcTokensTest.renewsLoginWhileAnonymousLoginsWaitForTheProvider`.
