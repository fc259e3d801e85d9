# `mirror resume GROUP` exited with 0 although one side of a split never received it (W6)

- **Found by** an independent, model-run test of the fix for unsubmitted parts. South was down, and stayed paused after its return.
- **Cause.** The command and `needs_peer_part` assume that only one region has the role for a named group. In a split, both have it.
- **Fix.** With a silent region, the command exits with 4 if a named group is flagged.
- **Cost.** That includes a group that was taken over from a lost region. The command still acts in the region that answers.
- **Open.** `job watch` and the console still say done after that region's return, because a job does not store the flag.
- **Tests.** `RoleJobCommandsTest.doesNotSucceedForFlaggedGroupWhileRegionIsSilent`. `JobRoutesTest.needsPartInPeerForNamedGroupThatIsSplit` is expected to fail.
