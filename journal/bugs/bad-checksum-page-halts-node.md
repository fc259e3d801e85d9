# An unreadable checksum page halted a restarted node at every start

Found by a model tester of 0.4.0, with `bad_checksum_page_halts_restarted_node`. The first fold after the start exited with `cannot write`.

**Cause.** After a start a fold skips the count that would read the page, and writes a part of it, for which Linux must read it.

**Fix.** `BaseWriter` reads the partly written pages first, so the range is reported and copied. The same mistake was in appends to a log segment (now `PageAppender`), appends to an archive, and the truncation of obsolete files. A failed `unlink` is now retried for 5 s, like a write.

**Test.** `ReadErrorTest.foldAfterStartReportsUnreadableChecksumPage`, `appendReplacesUnreadablePageOfLog` and `archiveWithUnreadablePageIsNotExtended`. The simulated volume now has sectors that only a whole page replaces.

**Cost.** A log append over a bad sector takes 5 s, once. The log's padding is a write of its own.
