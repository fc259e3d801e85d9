# `group recover` could lose more than was confirmed

- **Found by** a model-run review of the recovery commands.
- **Symptom.** By reading, and in a unit test. If one listed group risked a loss, or was refused, `--accept-data-loss` covered every listed group. One
  that was shown as "loses nothing", or as refused, could then continue from an outdated copy if a disk failed during the prompt.
- **Cause.** The confirmed request had one flag for all groups.
- **Fix.** It carries the message that was shown for each group that risks a loss (`confirmed_risks`). Any other loss is refused.
- **Tests.** `MaintenanceTest.acceptsOnlyDataLossThatWasConfirmedForGroup`; `GroupCommandsTest.confirmsOnlyRisksThatRecoveryHasShown`.
