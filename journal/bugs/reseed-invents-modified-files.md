# Every file was `modified` after a reseed

Found by a model tester of 0.4.0, with `reseed_invents_modified_files`. All 20 files were listed for one.

**Cause.** The region's ranges are a superset, and any overlap with them counted.

**Fix.** The content decides, as for [small blocks](small-blocks-invent-modified-files.md). Up to 1 GiB of ranges without files are compared too before they are reported.

**Test.** `ChangedFileListTest.omitsUntouchedFilesWhenRangesAreSuperset`.

**Cost.** Across a reseed, every unchanged file is read from both snapshots.
