# A restore in a cut outranks the other region's takeover

Found by a model tester of 0.4.0, with `restore_outranks_unseen_takeover`.

**Symptom.** During a cut, `backup restore --in-place --region north` raised north above south's takeover, although south's API answered.

**Cause.** `--region` restricted the client before the check, so south was never asked. `group restore --at` had the same defect.

**Fix.** Both commands ask the other region, before and after the prompt, and refuse if it holds custody at a higher epoch. `takeover --force` first keeps the superseded side. A silent region still does not prevent the restore.

**Test.** `RestoreConsistencyTest.restoreOfChosenSideNamesUnseenTakeover`. `BackupChangeCommandsTest.restoresSupersededSideOnlyIfItIsChosen` asserted the defect, and now expects the restore only while the peer is silent.

**Cost.** One more command to restore a side that is known to be superseded, and a few seconds to find that the other region is silent.
