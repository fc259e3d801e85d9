# One failed node let an unforced takeover split a healthy group (S6)

- **Found by** reading the fix for a node without a link; the simulator confirmed it.
- **Showed** as a takeover without `--force` that was done while the peer was active: just after either primary had lost its link, during a failover of the peer, and while the peer's commits stalled.
- **Cause.** The takeover gave the peer 2 s to confirm its term. Noticing a lost link takes 3 s, and a failover or a handover up to 7 s.
- **Fix.** It gives the peer 2.5 s. If one of the peer's replicas has been silent for 2 s, it waits up to 15 s while any replica here may have a link. The answer to a routine query counts too.
- **Failed attempt.** Waiting 15 s whenever the link is up broke `FieldReportsTest`'s limit of 3 s for a peer that sends only heartbeats.
- **Gap in the first fix,** found by an independent, model-run test: a primary that was cut from its own region kept its link, so no replica was silent, and 4 of 20 takeovers split the group.
  A node that forwards the query, or gets it again, now sends a `QueryReceipt`, which extends the wait too (`refusesUnforcedTakeoverWhileThePeerReplacesAPrimaryThatKeepsItsLink`).
- **Regression,** found by the same test: a dry run gave the primary 10 s, and reported it as silent while it waited 15 s for the peer. It now has 30 s (`JobRoutesTest`).
- **Cost.** An unforced takeover waits 15 s if the peer's group has lost its quorum but a node there answers, and about 3 s instead of 2 s at the start of a cut. `--force` does not wait.
- **Tests.** `PartialLinkFaultTest`: `refusesUnforcedTakeoverJustAfterANodeFault`, `refusesUnforcedTakeoverDuringAFailoverOfThePeer`, `refusesUnforcedTakeoverWhileThePeersCommitsStall`.
