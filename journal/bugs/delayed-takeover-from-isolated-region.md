# A delayed automatic takeover from an isolated region used a snapshot of any age

- **Found by** a model's reading of [the previous fix](takeover-after-suspended-hold-or-reset.md), and reproduced in the simulator.
- **Symptom.** North reached neither south nor the witness, and went on writing. South's group had no quorum for 200 s while its nodes renewed their lease. It then took over without all those writes. The limit was 90 s.
- **Cause.** All the time in which the witness served south and did not hear north counted as free of writes.
- **Fix.** At most three doubled periods and 12.5 s count. Beyond the limit, the status gives the span with all of the silence, and asks for an operator.
- **Rejected.** Counting none of it: the revocation alone takes 12.5 s and doubling up to 32 periods, so a lost region would often need an operator.
  Two periods: a trace showed that one node's failure restarts the period twice, when the primary's role leaves and when it returns.
- **What remains by design.** Nothing tells an isolated region from a lost one, so a takeover from one lacks the writes of its own wait. With an RPO of 60 s and a period of 30 s, it now lacks at most 192.5 s in all. The stand-down's backup has them, and `on_isolation: hold` prevents them.
- **Cost.** If a region is lost while the standby's group is unavailable for that long, the takeover needs an operator, as after an outage of the whole standby region.
- **Tests.** `WitnessOutageTest.takesOverFromIsolatedPeerAfterOutageOfStandbyGroupOnlyWithinTheLimit` failed before the fix. `takesOverFromLostPeerAfterStandbyPrimaryFailsAtTheEndOfThePeriod` covers the ordinary case.
