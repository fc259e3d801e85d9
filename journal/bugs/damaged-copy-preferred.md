# Exports and restores used a damaged copy although the other was intact

Known issues, reproduced by an independent, model-run test of backups. An export had zeroes, and a restored group answered `EIO` after exit code 0.

**Cause.** The commands always took the original, or the first region, and `--as-group` ignored known losses.

**Fix.** They take the copy with the fewest known losses, and exit with 1 if it has any. An export reads each lost block from the other region. A restore in
place can only use its own region's copy, so it is refused with the steps to replace it. It does not delete that copy itself, because the other may have
damage that no read has found.

**Cost and limits.** One request per lost block. A restore cannot report a loss that is first found after it returns; `group verify` does.

**Tests.** `BulkBackupCommandsTest.exportsLostBlockFromOtherCopy`, `BackupChangeCommandsTest.restoresNewGroupFromIntactCopy` and `restoresDamagedCopyInPlaceOnlyIfItIsChosen`.
