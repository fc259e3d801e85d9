# A repeated import keeps a client's blocks (open)

Found by a model tester of 0.4.0, with `known_incomplete_import_is_served`. No fix has been attempted.

**Cause,** according to the tester. An incomplete import accepts writes, and the repetition does not zero the export's holes.

**Test.** `BackupImportTest`, expected to fail.
