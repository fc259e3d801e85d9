# A retried resync yielded to custody that did not exist at its submission

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** A resync was refused during a cut, south took over again, and the retry stood north down.
- **Cause.** The job recorded the peer's custody only when the peer first answered.
- **Fix.** The CLI sends the peer's epochs that it has seen, as `peer_epochs`, and the stand-down is refused at any other. For an API client
  that omits the key, the job records the epoch of a reachable peer that has already reported newer custody.
- **Rejected.** The region's own last record of the peer is older than a takeover during the cut, so it would refuse the ordinary retry
  after a heal.
- **Cost.** `resync --yes --json` lists the survivor's groups once. Nothing is recorded if the survivor's API is silent too, or an API
  client omits the key during a cut: nothing that either region stores orders a takeover against that submission.
- **Tests.** `OutdatedRequestTest.standsDownOnlyToPeerEpochThatClientHasSeen`; `JobCommandsTest.submitsEpochThatSurvivorHasNow`;
  `JobRoutesTest.recordsNewerEpochOfReachablePeerAtSubmission`.
