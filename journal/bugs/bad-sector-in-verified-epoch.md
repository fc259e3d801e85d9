# A bad sector in `verifiedEpoch` stops the region at the next election

- **Found by** a model tester of the unreleased fixes, with `bad_sector_in_verified_epoch_stops_region`. It is a regression: 0.4.0 has no such file.
- **Symptom.** One member had a latent bad sector in that file. After the leader was killed, the other two formed no quorum, and no write was acknowledged.
- **Cause.** `ChecksummedValue` overwrites 12 bytes in place, for which the kernel first reads the page. A failed read also made the whole database count as empty. `syncedZxid` had the same fault.
- **Fix.** A failed write replaces the file by a rename. An unreadable file counts as a damaged one. A failed sync is still an error.
- **Cost.** While the file is unreadable, that member lacks its check for a damaged epoch or a lost log, as with a wrong checksum.
- **Test.** `MemberDirectoryTest.ignoresAndReplacesUnreadableValue`.
