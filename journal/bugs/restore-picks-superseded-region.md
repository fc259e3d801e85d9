# During a cut, a restore in place chose the superseded region

Found by an independent, model-run test of suspected faults of the operator's tools. South had taken over at epoch 4. The restore ran in north, which rose from 3 to 5, so north could no longer stand down.

**Cause.** The command took the first active region, and north is not flagged during a cut.

**Fix.** Without `--region`, it is refused if the other region has a higher epoch. It also stops if that region answers neither the command nor its
peer, unless the active side has taken over from it.

**Cost.** A restore needs `--region` while the standby region is down.

**Tests.** `BackupChangeCommandsTest.restoresSupersededSideOnlyIfItIsChosen` and `restoresNothingThatSilentRegionMayHaveTakenOver`.
