# A few seconds of failed syncs made every member discard its ZooKeeper database

Found by a model tester of 0.4.0 (`brief_sync_error_discards_catalog`). `fsync` returned `EIO` for 10 s on all three nodes, which halted and were restarted after 1 s. Each moved its intact database aside, and `region recover` offered only to start without groups.

**Cause.** Any exception during the load counted as damage, and the load begins with two syncs.

**Fix.** A database that does not load stays in place, and is tried again every 5 s while the member waits. It is moved only once the other members, or an operator's recovery, admit this one.

**Test.** `EmbeddedMemberTest.resumesAfterEveryMemberFailedToLoadItsDatabase`.

**Cost.** A damaged member logs its error every 5 s while the region has no quorum.

Halting on an I/O error and discarding only on a checksum error would keep a member with one bad sector down for good.
