# A restore in place brought back an older `keep`

A model tester of 0.4.0 found it, with the script `restore_shortens_retention`. Points taken under 30 days were gone 50 hours after a restore. In the console, the policy and the schedule reverted, and a disk vanished unannounced.

**Cause.** The restore installed the backup's whole spec.

**Fix.** It restores only the disks and the servers. The prompt, the console's dialog and the result name what changes.

**Cost.** An operator who wants the old policy must apply it.

**Tests.** `PointRetentionTest.keepsThePointsThatARestoreGoesBackPast`, `RestorePolicyTest`.
