# `backup restore --as-group` created a twin of the other region's group

- **Found by** an independent, model-run test. During a cut, south created a name, and a restore under that name succeeded in north. The heal showed a split.
- **Cause.** North knew only south's last record, and the command did not ask south, although it could.
- **Fix.** The command and the console look the name up in both regions, and refuse one that only the other region holds.
- **Limit.** A region that answers neither the command nor its peer cannot be asked, and a recovery must not wait for it.
- **Tests.** `BackupChangeCommandsTest.restoresNoTwinOfGroupInOtherRegion`, `backup.test.js`.
