# A resync's exact count included data that the region already had

- **Found by** a model tester's reading of 0.4.0, and reproduced in the simulator.
- **Symptom.** After an adopted branch and a forced takeover, a resync of 0.5 MiB into 2.6 MiB was refused as `insufficient_space`, for 6 MiB.
- **Cause.** The survivor's estimate starts at the snapshot that its peer holds, and includes overwritten data. The exact count that corrects it started at the oldest snapshot.
- **Fix.** Both start at `GroupState.getMirroredSnapshot`. A count is dropped if the peer has discarded its branch before the answer is built.
- **Cost.** A count is abandoned when the branch advances, and the estimate then applies.
- **Test.** `BranchSpaceTest.countsNoAdoptedDataInLaterResync`.
- **Wrong guess.** The lead said that the estimate was wrong too. Without overwritten data, the test passed before the fix.
