# A short cut ended the RPO bound of a group that its standby could not place

- **Found by** a model tester, with `unplaced_standby_keeps_suspension`.
- **Symptom.** After a cut of 6 s, the group kept `rpo_suspension: cut`, and acknowledged 65 s of unmirrored writes over a working link.
- **Cause.** Only a report of the standby's primary could end a suspension, and there was no primary.
- **Fix.** It also ends if the group has never heard of a standby, and the peer has answered its probes for 30 s.
- **Cost.** If the placement takes longer after a heal, the group's writes are held until it has caught up, or until `mirror pause`. A group whose peer was replaced keeps its suspension while the replacement lacks nodes.
- **Test.** `RpoSuspensionTest.endsTheSuspensionOfACutOnlyIfTheStandbyCannotPlaceTheGroup`.
