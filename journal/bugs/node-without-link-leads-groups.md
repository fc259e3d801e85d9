# A node without a link kept leading its groups (R1, S6)

- **Found by** an independent, model-run test of lag and status.
- **Showed** as 117 s of lag, stopped `strict` groups and an automatic split, with the link between the other five nodes up. By reading, such a node also
  skipped a takeover's `peer_active` check, which the simulator confirmed.
- **Cause.** Only a primary uses the link, and it took its own view for the region's.
- **Fix.** A primary that lacks the link, or the peer's primary, polls its followers (`LinkViews`). It hands over to one that has reached that node for 5 s, once it
  has itself lacked it for 2 s, so neither a cut nor a heal moves a role. It also hands over after three answers in a row have arrived only through followers.
  While a follower may have a link, enforcement goes on, no automatic takeover starts, and a command that needs the peer's record waits up to 6 s for the handover.
  The role returns to the preferred replica only if that reaches the peer's replicas.
- **Failed attempt.** The return first required only the peer's present primary. After a cut between the two preferred primaries, both regions then returned
  their roles at once, every 30 s.
- **Cost.** The group shows `peer_unreachable` for the few seconds until the handover. A cut ends enforcement up to 2 s later than before. A node that receives
  heartbeats but no messages looks healthy to the others, so it gets its roles back every 30 s and gives them up again; the bound holds meanwhile.
- **Related.** `takeover-skips-peer-check.md` covers the 3 s before a node notices its loss.
- **Tests.** `PartialLinkFaultTest`: `staysProtectedWhenOneNodeLosesItsPathToThePeer`, `staysMirroredWhenOneNodeReceivesOnlyHeartbeats`,
  `keepsHoldingWritesWhileTheSenderHandsOver`, `refusesUnforcedTakeoverOnANodeWithoutLink`. `handsNothingOverOnAFlappingLink` guards the fix.
