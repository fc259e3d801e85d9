# Two runs of `backup run` mixed their output

Found by a model tester of 0.4.0, with `orphaned_run_corrupts_repeated_result`. `ID.out` had 27 rows of a killed command's child after its own 100.

**Cause.** Both wrote to `ID.partial`.

**Fix.** Each run writes to a file with a unique name, which is renamed when it is complete. `ID.err` is deleted and created again, and not truncated.

**Test.** `OrphanedRunTest.storesOnlyOutputOfSuccessfulRun`.

**The script** held unchanged with this fix. Since the survivor of a split fences the other side's stale clients, its set-up fails, because `nbdfuse` sends no `NBD_CMD_DISC`. A copy that runs `attachment clear GROUP --region south --yes` before the survivor's `DELETE` holds.

**Cost.** None.
