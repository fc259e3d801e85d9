# Exported disks were readable by every local user

- **Found by** a model tester of 0.4.0, without a script.
- **Symptom.** With the usual umask, images and manifests had mode 0644. A manifest includes the servers' parameters.
- **Cause.** The files had the default mode.
- **Fix.** They are created with 0660, less the umask.
- **Rejected.** 0600 would keep a second operator from resuming an export. A later `chmod` fails on some file systems.
- **Cost.** A reader outside the file's group needs a `chmod`.
- **Test.** `BackupImportTest.exportsFilesThatOtherUsersCannotRead`.
