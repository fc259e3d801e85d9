# A replacement issued epoch 1 again for a group that never reached the survivor

- **Found by** a model tester of 0.4.0, with `replacement_reissues_unmirrored_epoch`.
- **Symptom.** The group was created again after `region pair --replace`, and the lost region's guest wrote to it through `@1`.
- **Cause.** The [epoch floor](replacement-reissues-epochs.md) was state of each group that the survivor knew.
- **Fix.** Both regions issue epochs above 1,000 times the number of replaced regions. The pairing carries their IDs, so the floor needs no link, and a survivor inherits the IDs that its lost peer had.
- **Cost.** After a replacement, a new group starts at epoch 1,001 or 1,002.
- **Open.** Such a guest without `@EPOCH` is a client of which no surviving node has a record, on a name of which none has one. It cannot be told from the new group's first client (`StaleClientsTest.clientOfALostRegionCannotWriteToANewGroupWithTheNameOfItsUnmirroredOne`, expected to fail). The only fence would refuse `GROUP/DISK` for every group that is created during a cut or after a replacement.
- **Tests.** `StaleClientsTest.replacementRegionSkipsTheEpochsOfAGroupThatItsPeerNeverSaw` and `MaintenanceTest.countsTheReplacementsOfALostPeerToo`.
