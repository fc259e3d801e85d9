# Fast commits of ext4 hid committed rows

Found by a model tester of 0.4.0, with `fast_commit_hides_committed_rows`. The script listed none of 60 committed rows, and exited with 0.

**Cause.** `e2fsck` 1.47.0 replays fast commits differently from the kernel.

**Fix.** The scripts refuse a file system that has `fast_commit` and needs recovery, and `--files` marks its list as incomplete. Both do the same for an external journal, and use `e2fsck -p`, because `-y` discards a damaged journal. The manual shows how to replay with a kernel.

**Test.** `SqliteRowChangesTest.refusesFastCommitOnlyIfJournalNeedsReplay` and `ChangedFileListTest.failsWhenJournalCanHoldFastCommits`. They set only the feature flags, and were written after the fix.

**Cost.** Such a file system that is mounted and not frozen needs root to compare.

**What failed.** I meant to refuse only pending fast commits. On an image without any, `e2fsck` printed "Invalid argument while recovering journal" and exited with 0, so it cannot be trusted with this feature at all. Its messages are now checked too.
