# A malformed login body got 500

- **Found by** a model tester of 0.4.0, with `malformed_login_body_is_internal_error`.
- **Symptom.** Invalid UTF-32 logged a stack trace, as did a null in an ID token's `aud`.
- **Cause.** `CharConversionException` and `IllegalArgumentException` were not caught.
- **Fix.** They give 400 and 401.
- **Cost.** None.
- **Test.** `AccessControlTest.refusesLoginBodyInInvalidEncoding`, `OidcTokensTest.refusesWrongClaims`.
