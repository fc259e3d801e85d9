# A flipped bit in currentEpoch rolled the catalog back

- **Found by** a model tester of 0.4.0, with `damaged_epoch_rolls_catalog_back`.
- **Symptom.** An outdated member won the election, and a group became unknown.
- **Cause.** The file has no checksum, and only a value above the accepted epoch was noticed.
- **Fix.** A checksummed copy is written first, and restores the file. For a directory of 0.4.0, the members wait if a majority has a higher zxid than the winner.
- **Cost.** One more sync in each election.
- **Test.** `MemberDirectoryTest.restoresDamagedEpochThatWasAccepted`, `AdmissionTest.electsNoMemberThatMayHaveLostItsLog`.
