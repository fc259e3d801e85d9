# A repeated import said "already imported" for an incomplete group

- **Found by** a model tester, with `repeated_import_reports_incomplete_group`.
- **Symptom.** South took over during an import into north, and survived the resync. After a failback, the repeated import exited with 0, although the group had the label `incomplete-import` and lacked the data.
- **Cause.** `BackupImporter.isComplete` read the region's history, which survives a stand-down, and never the present spec.
- **Fix.** A group that has this import's label is incomplete, whatever the history says, and is written again.
- **Test.** `BackupImportTest.repetitionCompletesGroupThatStandDownMadeIncomplete`, which was expected to fail before.
- **Cost.** One more request.
- **Not changed.** An import's request ID belongs to its group. With another `--as-group` it imports again, and with `--start-servers` added it says "already imported".
