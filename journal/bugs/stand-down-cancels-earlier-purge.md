# A stand-down cancelled a purge that both regions had

- **Found by** a model's reading of [the unreleased fix](abandoned-purge-deletes-points.md), and reproduced in the simulator.
- **Symptom.** A group was purged, created again and deleted without `--purge`. After a stand-down within 24 hours, that region kept the purged points until their `keep` ended.
- **Cause.** A seal cancels every purge, and begins only the survivor's last deletion again, because a layout describes no other.
- **Fix.** A purge that precedes the fork's last deletion is in both histories, and continues.
- **Open.** A reseed has no fork. Epochs alone do not show whether the survivor's earlier deletion was that purge, and a wrong guess would delete points: `PointRetentionTest.continuesAPurgeThatPrecedesAnotherDeletionAfterAReseed`.
- **Cost.** None.
- **Test.** `PointRetentionTest.continuesAPurgeThatPrecedesAnotherDeletionAfterAResync`.
