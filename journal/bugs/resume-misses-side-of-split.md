# `mirror resume GROUP` exited with 0 although one side of a split never received it (W6)

- **Found by** an independent, model-run test of the fix for unsubmitted parts. South was down, and stayed paused after its return.
- **Cause.** The command and `needs_peer_part` assume that only one region has the role for a named group. In a split, both have it.
- **Fix.** With a silent region, the command exits with 4 if a named group is flagged. That left `job watch` and the console saying done after the region's return,
  so a job now stores each group's flag at submission, and a flagged group sets `needs_peer_part`.
- **Cost.** That includes a group that was taken over from a lost region. The command still acts in the region that answers.
- **Limit.** A side that has not learnt of the split has no flag. It cannot tell a silent peer that took over from a silent standby, and the command only warns.
- **Tests.** `RoleJobCommandsTest.doesNotSucceedForFlaggedGroupWhileRegionIsSilent`, `JobRoutesTest.needsPartInPeerForNamedGroupThatIsSplit`.
