# A slow change of the standby's primary ended the bound

- **Found by** an independent, model-run tester: under heavy load, a wrong MTU on the standby's primary ended a group's 60 s bound in 4 of 21 runs.
- **Cause.** The sender waits 55 s for a standby that may have a quorum, and otherwise 20 s. It counted heartbeats only from the nodes in the standby's last report. That list routes payloads, and omits
  followers whose stores are backlogged. A sender that has just become primary has no list at all.
- **Fix.** The shorter timeout applies only if fewer than two of the peer's nodes send heartbeats, or two of the reported replicas are silent.
- **Evidence.** The simulator shows both cases. The tester's script was lost, and seven faults of a new one did not end the bound on the unfixed build, so it is an inference that those 4 runs had this cause.
- **Cost.** In a standby region of more than three nodes, a group that loses two replicas can stay in enforcement for 55 s instead of 20 s. The loss of the whole region still ends it after 3 s.
- **Tests.** `PartialLinkFaultTest`: `holdsWritesAfterTheStandbySlowlyReplacesItsPrimaryUnderLoad`, `holdsWritesOnANewPrimaryWhileTheStandbySlowlyReplacesItsOwn`.
