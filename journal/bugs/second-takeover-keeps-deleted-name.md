# A deleted survivor that takes over again keeps its name

Found by a model tester of 0.4.0, with `second_takeover_keeps_deleted_name`. The other region could not create a group of that name.

**Cause.** The automatic release needed a cleared flag while the peer was at the fork. After a second takeover, the first delta clears the flag and ends that state together.

**Fix.** The primary remembers that it has seen the peer at the fork. Releasing every active, unflagged deletion failed the simulator, whose operator takes a deleted group over in order to create it again.

**Test.** `TakeoverDuringResyncTest.loserCanUseNameAfterSecondTakeoverOfDeletedSurvivor`.

**Cost.** None.
