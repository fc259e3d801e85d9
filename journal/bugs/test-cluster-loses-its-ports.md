# A stopped test cluster lost its ports (T1)

- **Found by** a full test run, in which `StormIT`'s link emulator found its port taken.
- **Cause.** `LocalCluster.create` closed its `PortBlock` after the first start. From then on only the link emulator's port kept other
  searches out of the block. A test that stops every process and starts them again (`SmallVolumes`, `FlippedBitIT`) held nothing meanwhile, so
  another test could choose the same block. The logs of that run were not kept, so this is the one cause that reading found.
- **Fix.** `ScopedCluster` keeps the block reserved until it is closed. `custody local up` still releases it on exit, having no process to hold it.
- **Test.** `LocalClusterIT.stopsEveryProcessAndRestartsWithTheSameDataAndSettings` searches 1,000 times while the cluster is stopped.
