# Single sign-on accepted another client's token, and refused a user in many groups

- **Found by** an independent, model-run test with a mock provider.
- **Symptom.** A token with `azp` of another client was accepted if `aud` also listed Custody, so that client could act as its users. A token was accepted before its `nbf`.
  A user in 200 groups got HTTP 431 for every request.
- **Cause.** We assumed that the library's `IDTokenValidator` checks `azp` and `nbf`, and it checks neither. Jetty limits a request's headers to 8 KiB.
- **Fix.** A token must have Custody as its `azp` or, without one, as its only audience. `nbf` is checked with the validator's clock skew. Headers may have 64 KiB.
- **Tests.** `OidcTokensTest.refusesWrongClaims`, `RequestLimitsTest.checksABearerTokenAsLongAsTheIdTokenOfAUserInHundredsOfGroups`.
