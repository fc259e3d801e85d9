# A group that was created again showed its predecessor's last write

- **Found by** an independent, model-run test of the console in a real browser (C9). The API and the CLI reported the same time.
- **Cause.** Only a standby's takeover cleared `lastWriteMillis`.
- **Fix.** A creation clears it too, also one from a backup. The log entries have a flag for that, so released entries replay as before.
- **Limit.** A group that an earlier release created again keeps the old time until its first write.
- **Test.** `BackupLifecycleTest.reportsNoLastWriteFromBeforeCreation`.

The same test of the console found "nothing is mirrored" as the meaning of a split, which split mirroring had made untrue. The text now says
that neither side's disks get the other's writes (`bulk-backups.test.js`).
