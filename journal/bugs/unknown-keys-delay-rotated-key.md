# Tokens with unknown keys kept a new signing key out for 30 s

- **Found by** a model tester of 0.4.0, without a script.
- **Symptom.** After forged tokens, a valid token with a rotated key got 503, with the cause "null".
- **Cause.** The library allows two reads of the keys in 30 s, and anonymous requests can use both.
- **Fix.** The interval is 1 s. Any read gets all keys, so a flood delays a new key by at most that. The message names the cause.
- **Cost.** A flood causes up to two reads of the keys and of the discovery document a second on each node.
- **Test.** `OidcTokensTest.acceptsANewKeyAfterTokensWithUnknownKeys`.
