# A silent region stalls the console's other region for 30 s

- **Found by** a model tester, with `console_renewal_waits_for_lost_region`.
- **Symptom.** With single sign-on, no request went to the surviving region for 30 s. If the token had expired meanwhile, that region then refused it for 10 s more.
- **Cause.** All requests wait for one renewal, because a refresh token may be used only once. It went to the first caller's node, with the timeout of a POST, and nobody repeated it after a network error.
- **Fix.** The renewal first probes its node, for at most 3 s. A request that has waited for a failed renewal at another node repeats it at its own.
- **Cost.** One more request for each renewal. A node that fails between the probe and its answer still takes the 30 s.
- **Test.** `login-renewal.test.js`.
