# A repeated import kept a client's blocks

- **Found by** a model tester of 0.4.0, with `known_incomplete_import_is_served`.
- **Cause.** An incomplete import accepts writes, and the repetition wrote only the export's data, never its holes.
- **Fix.** Before each disk, the import asks for its block status. It zeroes what may hold data and is a hole in the export. A client's write during the last attempt is ordered before or after the import's, like any concurrent write.
- **Rejected.** Erasing the disk first: an overlapping attempt could then complete the group with erased blocks. Zeroing every hole: that marks all of a thin disk as changed. An instance number as a lock: it would outlast the import.
- **Test.** `BackupImportTest.repetitionErasesClientWriteToIncompleteGroup`, which was expected to fail before.
- **Cost.** One block status request for each 4 GiB. A repetition needs 32 KiB of memory for each GiB with data.
