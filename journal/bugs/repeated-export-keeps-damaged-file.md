# A repeated export accepted a damaged file

- **Found by** a model tester of 0.4.0, with `known_repeated_export_keeps_damaged_file`.
- **Cause.** An existing file was checked only by its size.
- **Fix.** It is read against its digest, by the code that an import uses. A mismatch is an error that names the file.
- **Test.** `BackupImportTest.doesNotTakeDamagedFileForFinishedExport`, which was expected to fail before.
- **Cost.** Resuming the export of a selection reads the finished files once.
