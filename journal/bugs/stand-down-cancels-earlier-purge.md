# A stand-down cancelled a purge that both regions had

- **Found by** a model's reading of [the unreleased fix](abandoned-purge-deletes-points.md), and reproduced in the simulator.
- **Symptom.** A group was purged, created again and deleted without `--purge`. After a stand-down within 24 hours, that region kept the purged points until their `keep` ended.
- **Cause.** A seal cancels every purge, and begins only the survivor's last deletion again, because a layout describes no other.
- **Fix.** A purge that precedes the fork's last deletion is in both histories, and continues. A reseed uses the newest snapshot that both regions retain in place of the fork.
- **Open.** A reseed without a common snapshot. Epochs alone do not show whether the survivor's earlier deletion was that purge, and a wrong guess would delete points. Both regions then list them. The test passes if no purge is cancelled: `PointRetentionTest.continuesAPurgeThatPrecedesAnotherDeletionAfterAReseedWithoutCommonSnapshot`.
- **Cost.** None.
- **Test.** `PointRetentionTest.continuesAPurgeThatPrecedesAnotherDeletionAfterAResync` and `continuesAPurgeThatPrecedesAnotherDeletionAfterAReseed`.
