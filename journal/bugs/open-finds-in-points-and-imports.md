# Four open bugs in recovery points and imports

Each showed in 2 of 2 runs on real processes.

| Steps | Cause | Proposed |
|---|---|---|
| Schedule 5s/15s and 1d/30d, delete the group, and apply its name again. Its last point is gone within 20 s | `RecoveryPoints.supersedePoints` takes the new group's first point as the successor | Only a descendant supersedes a point. Check the two sides of a split too |
| Pause an import, repeat it with its request ID, and resume the first briefly. 17 to 28 MiB are wrong | `DiskUpload` reconnects after its fence. The design knew of this race, and wrongly accepted it | An instance number for each attempt |
| Read a point over NBD past its expiry | `checkBackupUnused` counts only restores and clones | Count readers |
| Lengthen `keep` from 25s to 1h, and remove the schedule at once | Probably the standby never sees the spec in between | |
