# Names that are not UTF-8 hid and invented changes

Found by a model tester of 0.4.0, with `latin1_names_invent_changes`. A deletion was missing, and two untouched files were listed.

**Cause.** Paths were decoded with replacement characters before they were compared.

**Fix.** They are compared as bytes, and printed with `\xNN` if they are not UTF-8.

**Test.** `ChangedFileListTest.distinguishesLatin1Names`.

**Cost.** None.
