# Parallel first requests could read the discovery document twice

- **Found by** a full test run, in which `OidcTokensTest.sharesOneDiscoveryAmongParallelRequests` failed once. A regression of the unreleased rereading of that document.
- **Cause.** By reading: a request found no document, the running discovery then ended, and the request started another.
- **Fix.** Such a request uses the latest discovery, unless that has failed.
- **Test.** That one, unchanged. It shows the race only by chance.
- **Cost.** None.
