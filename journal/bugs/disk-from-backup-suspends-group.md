# Adding a disk with `from:` ended the RPO bound of the group's other disks

- **Found by** a model tester of 0.4.0: `disk_from_backup_ends_rpo`.
- **Showed as** `rpo_suspension: seeding`, and a takeover that lacked every write since the apply.
- **Cause.** The disk was writable above its backup, so no snapshot was complete, and the group took none until the copy had ended.
- **Fix.** In an existing group the disk accepts no write until it is copied. The layout lists it as incomplete, and the mirror runs on. A takeover or a drill from such a snapshot removes the disk. `DiskCopyPacer` lets the copy log one window at a time, sized to cross the link in a fifth of the RPO. It needs feature level 2, and is refused before.
- **Rejected.** Leaving the disk out of the snapshots' spec: its blocks would remain on the standby under a number that counts as erased. Charging the copy to the write throttle: its bursts would stall the clients.
- **Tests.** `DiskLifecycleTest.mirrorsTheOtherDisksAndDefersTheWritesOfADiskThatIsBeingCopied`, `takeoverRemovesADiskThatWasBeingCopied` and `copyWaitsForTheMirrorUnlessTheStandbyIsLost`.
- **Cost.** Writes to the new disk wait for the copy, which now runs below the link's rate. A fork has no list of incomplete disks, so a stand-down at such a snapshot keeps none.
