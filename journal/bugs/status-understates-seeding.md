# `status` counted only the current delta as the data that is left

- **Found by** an independent, model-run test: 5.7 MiB was reported where over 100 MiB remained.
- **Cause.** While a delta was in transfer, the figure omitted every write after its snapshot.
- **Fix.** A group's status carries that size too, and the region adds it.
- **Restored groups** did not know the size of what they had yet to copy from their backup. The disks' sizes would overstate a sparse one without bound, so the
  backup's group counts its data, the restored group logs that count, and each step of the copy logs what it subtracts. The status adds the rest to the divergence.
- **Cost.** Two stored fields. The figure is an upper bound: a block that was written or copied ahead of the copy's position counts twice until the copy passes it.
  A restore that an earlier release began keeps the old figure.
- **Tests.** `RegionRoutesTest.countsWritesAfterCurrentDeltaAsRemaining`, `RestoredSeedingTest`.
