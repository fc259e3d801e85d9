# A standby that could not place a new group counted as cut off

- **Found by** a model tester, with `unplaced_standby_counts_as_cut`. Release 0.4.0 has it too.
- **Symptom.** One of south's three nodes was draining. A new group logged `cut`, and acknowledged 80 s of unmirrored writes over a working link.
- **Cause.** Only a group's primary answered a probe, and south had none.
- **Fix.** A node with a ZooKeeper quorum also answers for a group without a placement that the peer has announced in the last 30 s. A standby's announcement does not count, so no takeover waits for this.
- **Test.** `RpoSuspensionTest.holdsWritesOfAGroupThatItsStandbyCannotPlaceUnlessThatHasNoQuorum`.
- **Cost.** Such a group's writes are held at the RPO, until the standby has three storage nodes or an operator runs `mirror pause`. The status names the held group, and only the standby's log names the cause.
- **After a real cut**, the suspension [ends too](unplaced-standby-keeps-suspension.md).
