# A large apply of other groups can end a disk's removal (open)

A model developer found it by reading. A removal repeats its apply each second until the servers have stopped. If over 1,024 other groups change meanwhile, the repeat gets `request_id_conflict`. The disk stays.

**Cause.** The change table has then evicted the group's entry into a bucket, which the other groups share.

**Designs that were rejected,** without being built. Treating each poll as a new request would let it undo a later apply that keeps the disk. An exact table for 4,000 groups makes every change read and write over 100 KiB.

**Test.** `RepeatedRequestsTest.repeatsApplyAfterLargeApplyOfOtherGroups`, expected to fail.
