# A provider's outage stopped the CLI at one restarted node

- **Found by** a model tester of 0.4.0, with `provider_outage_stops_cli_at_one_node`.
- **Symptom.** Commands failed although five nodes accepted the token.
- **Cause.** An outage was a 401, which is final.
- **Fix.** It is a 503, so the CLI tries the next node.
- **Cost.** None.
- **Test.** `OidcTokensTest.acceptsStaticTokensAndKnownKeysWhileTheProviderIsDown`.
