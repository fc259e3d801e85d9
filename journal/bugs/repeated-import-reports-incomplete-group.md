# A repeated import said "already imported" for an incomplete group

**Open.**

- **Found by** a model tester, with the script `repeated_import_reports_incomplete_group`, in 2 of 2 runs.
- **Trigger.** Start `backup import DIR --as-group copy --region north --request-id ID`, and cut the link before its data is mirrored. Take over in south, and let the import end in north. Heal the link, stand north down, and fail back. The group has south's spec, with the label `incomplete-import`, and lacks the data. Repeat the import with the same request ID.
- **Effect.** Exit code 0 and "already imported". The label remains, the disk lacks the data, and no repetition in north can complete it. It should write everything again, or fail. A repetition after a killed import does complete the group.
- **Cause** (read). `BackupImporter.isComplete` looks for the final `change_spec` event in the region's `SpecHistory`, which survives a stand-down. It never reads the present spec.
- **Same cause,** seen once: a repetition that adds `--start-servers` also gets "already imported", and the same request ID imports a second `--as-group`. Neither gets `request_id_conflict`.
- **Test.** `BackupImportTest.repetitionCompletesGroupThatStandDownMadeIncomplete` is expected to fail. Its fake region has the state that follows the stand-down.
