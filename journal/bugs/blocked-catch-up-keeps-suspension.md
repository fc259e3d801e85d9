# A short cut ended the RPO bound for as long as the standby was full

- **Found by** a model tester of 0.4.0: `cut_suspension_never_ends`.
- **Showed as** `rpo_suspension: cut` with a reachable peer, and 70 s of lost writes after the heal.
- **Cause.** A suspension ended only at a low age, which a catch-up that cannot run never reaches. The same held after a pause, a split, a seeding and a reseed, and for a damaged source and lost large packets.
- **Fix.** `SuspensionControl` ends it once the standby answers and the catch-up has been blocked for 10 s, or two receivers lose large packets. A reseed's cause is derived again after every entry, so it needs `EndReseedSuspension`, of feature level 2.
- **Rejected.** Resuming the suspension when the block clears: a standby that alternates between full and almost full would never hold a write. No delay at all: one checkpoint's shortage of space would hold every group for a whole catch-up.
- **Tests.** `RpoSuspensionTest.holdsWritesOnce*`, `DamagedSourceTest.holdsWritesOnceDamageBlocksTheCatchUpOfALongCut`. `RpoSuspensionTest.holdsNoWrite*` guard production in a healed split, after the loss of the standby, and through a short shortage.
- **Cost.** After a block, writes stay held until the whole backlog has crossed, or until `mirror pause`. A sender with a wrong MTU causes that too, although its handover clears the block. One case of `StrictPolicyTest` asserted the old behaviour, and now asserts the hold.
