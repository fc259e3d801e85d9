# `mirror resume` succeeds while a silent side stays paused

Found by a model tester of 0.4.0, with `resume_misses_unflagged_side`.

**Symptom.** `mirror resume` exited with 0 during a cut, while the silent region's side stayed paused.

**Cause.** Only the flag counted as a sign of a second side, and no flag is set during a cut.

**Fix.** With a silent region, a job on the sending side exits with 4 if that side is cut off and has not superseded its peer. A resume's job records that as `needs_peer_part`. `mirror pause` and `attachment clear` are remedies for a lost region, and keep their exit codes.

**Test.** `SilentRegionExitCodeTest.resumeReportsSilentRegionDuringCut`.

**Cost.** While the standby region is lost, `mirror resume`, `backup create` and `server start` of named groups act, and exit with 4 instead of 0.
