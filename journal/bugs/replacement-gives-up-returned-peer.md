# `region pair --replace` gave up a peer that had returned during the prompt

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** The link healed while the prompt waited. The answer paired north with the empty region, and the healthy south was refused for
  good.
- **Cause.** Only the client checked that the peer is lost, and only before the prompt.
- **Fix.** The survivor checks it too, when it receives the request: it refuses while any of its groups, deleted ones included, reaches the
  peer.
- **Tests.** `RegionRoutesTest.replacesPeerOnlyIfItDoesNotAnswer`.
