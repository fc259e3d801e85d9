# A team's rebuild superseded the region's maintenance

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Symptom.** A rebuild, even an invalid one, made a concurrent drain, recovery or witness reset fail with `superseded`. A limited token could repeat that at will.
- **Cause.** A rebuild had the scope of the whole region.
- **Fix.** Maintenance still supersedes a rebuild, and a rebuild only the earlier rebuilds of its group (`ChangeScope.createForRebuild`).
- **Cost.** A delayed maintenance request is no longer refused because of a later rebuild.
- **Test.** `ChangeRequestsTest.rebuildDoesNotSupersedeTheRegionsMaintenance`.
