# A replaced CA file or a changed discovery document needed a restart

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Symptom.** After the provider had changed its CA or its `jwks_uri`, no ID token with a new key was accepted.
- **Cause.** `OidcConnection` read both once.
- **Fix.** Each read of the keys, and each failed request to the provider, starts a background read of both. The earlier ones stay in use if that fails.
- **Rejected.** Reading them before the keys would double the wait of a request during the provider's outage.
- **Cost.** The first request after such a change still fails.
- **Tests.** `OidcTokensTest.followsAChangedUrlOfTheKeys`, `readsAReplacedCaFile`.
