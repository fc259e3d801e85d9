# `status` counted only the current delta as the data that is left

- **Found by** an independent, model-run test: 5.7 MiB was reported where over 100 MiB remained.
- **Cause.** While a delta was in transfer, the figure omitted every write after its snapshot.
- **Fix.** A group's status carries that size too, and the region adds it.
- **Open.** A restored group does not know the size of what it has yet to copy from its backup. Its disks' sizes would overstate a sparse one without bound,
  and a count needs a new stored field. `RestoredSeedingTest` is expected to fail.
- **Test.** `RegionRoutesTest.countsWritesAfterCurrentDeltaAsRemaining`.
