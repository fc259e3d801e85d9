# Parallel requests to a fresh node got 401

- **Found by** a model tester of 0.4.0, with `parallel_requests_reject_valid_token`.
- **Symptom.** 12 of 20 requests with a valid ID token failed.
- **Cause.** Each ran its own discovery, and only 8 got a permit.
- **Fix.** They share one.
- **Cost.** None.
- **Test.** `OidcTokensTest.sharesOneDiscoveryAmongParallelRequests`.
