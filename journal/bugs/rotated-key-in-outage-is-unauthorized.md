# A valid token with a new key got 401 during the provider's outage

- **Found by** a model tester of the unreleased fixes, with `rotated_key_in_outage_is_unauthorized`.
- **Symptom.** The node said "sign in again", so the command did not try the next node, which had the key.
- **Cause.** After a failed refresh, the library returns the cached keys, so the key looked unknown.
- **Fix.** `ProviderKeys` reports an outage if no cached key matches and the last read failed.
- **Test.** `OidcTokensTest.rejectsAnUnknownKeyOnlyIfTheProviderHasAnswered`, which failed before the fix.

**Cost.** During an outage, a forged token with an unknown key also gets 503.
