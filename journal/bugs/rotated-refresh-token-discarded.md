# A renewal discarded the rotated refresh token

- **Found by** a model tester of 0.4.0, with `rotated_refresh_token_is_discarded`.
- **Symptom.** The CLI sent the used token again, and the provider revoked the login.
- **Cause.** The node verified the ID token after the exchange, and threw if the keys or that token were missing.
- **Fix.** A renewal always returns the refresh token, and both clients store it. Each request verifies the ID token anyway.
- **Cost.** None.
- **Test.** `OidcTokensTest.returnsRotatedRefreshTokenWithoutKeysOrIdToken`.
