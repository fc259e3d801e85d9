# A deleted group's only backup expired during its restore

Found by independent, model-run tests of backups and of the operator's tools. The 24 hours ended during the copy to the active region, or while the
servers stopped. Both copies expired, and the restore was refused with `unknown_backup`. A `backup delete` in that time had the same effect.

**Cause.** Only clones and outgoing copies kept a backup.

**Fix.** `BackupRetention`. The copy names its restore, and keeps the original. The receiver logs a pin before it reports the copy as complete, and each
attempt of a restore logs one. A pin refuses deletion until its attempt has a result, and is reported to the peer. Expiry also waits for an hour
after a copy or a restore, so that a retry, or `restore --as-group` after `backup copy`, finds the backup.

**Cost.** A restore's copy cannot be cancelled by deleting the backup. If the command is killed after the copy, deletion is refused for 10 minutes, and the
backup is kept for about 70. A backup can outlive its `expiry_time_millis` by an hour.

**Test.** `BackupRetentionTest`.
