# `--files` misses content that is only in the ext4 journal

A model developer found it by reading. With `data=journal`, a file whose attributes were equal and whose new content was only in the journal was not listed, and the exit code was 0.

**Cause.** Content was compared only within the disk's changed ranges. The replay writes to blocks outside them.

**Fix.** `Ext4Lister` reads the journal's target blocks with `logdump` before the replay, and the comparison adds those of both snapshots to the ranges.

**Test.** `ChangedFileListTest.listsExt4FileWhoseContentDiffersOnlyInJournal`, seen to fail. `debugfs` writes its journal; no kernel's was tried.

**Cost.** One more read of a journal that needs recovery. `WRITTEN`, an upper bound, includes the replayed blocks.
