# An import created its purged group again, empty, and reported success

**Open.**

- **Found by** a model tester, with the script `import_recreates_deleted_group_empty`, in 2 of 2 runs.
- **Trigger.** Run `backup import` through a TCP proxy that delays its last request, the apply of the final spec. Meanwhile run `group delete NAME --purge`, which the manual gives for abandoning an import. Then release the request. Without a delay the window is short.
- **Effect.** Exit code 0 and "imported backup". The group has the final spec without `incomplete-import`, and its disk is all zeroes. The import should fail. The same delay without the deletion gives a complete group.
- **Cause** (read). `BackupImporter.importGroup` ends with an unconditional apply that has `active_region`, so it can create the group. It is tied neither to the epoch nor to the label.
- **Test.** `BackupImportTest.failsWhenGroupIsPurgedBeforeFinalApply` is expected to fail. If the fix adds a precondition to the request, the test's fake region must check it.
