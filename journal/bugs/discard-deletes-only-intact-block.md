# The discard for a second copy deleted the only intact copy of a block

Found by a model tester of [the fix for two rolled-back disks](rolled-back-disks-stall-group.md), with `discard_deletes_only_intact_block`. It is a regression of that fix, and was never released.
A block had a flipped bit on the primary and on one follower. The other follower discarded its copy 20 s after a restart, and no node had the block any more.

**Cause.** `SecondCopySpace` took a primary without a damage mark for intact, although nothing had read its copy.

**Fix.** Before a discard, `PrimaryVerifier` reads the primary's unapplied entries and all its layers, the layers past the caches. Damage starts the ordinary repair while both followers still have their copies,
and the discard waits for a verification that finds none. A result expires after as long as it took, and at least 2 s. A pending hole check also prevents the discard now.

**Tests.** `RepairOnHalfFullVolumesTest.keepsTheOnlyIntactCopyOfABlockAfterRestartWithTwoRolledBackDisks` failed before the fix.
`repairsThePrimaryBeforeDiscardingACopy` passed before it too, and checks that a repairable block does not prevent the discard.

**Cost.** The group is down longer, by one read of its data, and by up to two more for each round of repairs. If the primary has a block that no follower can repair, the group waits for space or a spare node, and `status` says so.
While a follower refuses a discard that would free too little, the primary reads for up to half of the time. Damage that arises between the verification and the image is still covered only by the other follower.

**Wrong guesses.**
- The first test was in `SecondCopySpaceTest`, and passed without the fix: that fixture scrubs every 5 s, which found the damage first.
- Requiring an unmarked remaining follower was rejected, because `group rebuild` of two replicas marks both.
