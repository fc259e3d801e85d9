# Names that are not UTF-8 give wrong changes (open)

Found by a model tester of 0.4.0, with `latin1_names_invent_changes`. No fix has been attempted.

**Cause,** according to the tester. Decoding maps different names to one key.

**Test.** `ChangedFileListTest`, expected to fail.
