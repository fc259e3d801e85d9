# An unreadable `scrub` file kept a node from starting

Found by a model tester of 0.4.0, with `bad_sector_in_scrub_file_blocks_start`. Every start exited with `cannot write`.

**Cause.** The start overwrote 36 bytes of the unreadable page.

**Fix.** The file is one whole page.

**Test.** `ReadErrorTest.startReplacesUnreadableScrubFile`.

**Cost.** None.
