# Editing `oidc.roles` in an outage rejected every ID token

- **Found by** a model tester of 0.4.0, with `roles_change_in_outage_rejects_tokens`.
- **Symptom.** All nodes answered 401.
- **Cause.** Any edit replaced the cached keys.
- **Fix.** `OidcConnection` keeps them while `issuer` and `ca_file` stay.
- **Cost.** None.
- **Test.** `OidcTokensTest.keepsKeysWhenRolesChangeWhileTheProviderIsDown`.
