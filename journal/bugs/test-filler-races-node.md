# A test's filler raced with the node for space

- **Found by** a full test run: `VirtualMachineIT`'s `fallocate` failed with `ENOSPC` before the test had injected its fault.
- **Cause.** `SmallVolumes.leaveFreeBytes` measured the free space and then allocated all but 4 MiB of it, while the node kept writing.
- **Fix.** It measures again when the allocation fails. The free space that it leaves, and the tests' assertions, are unchanged.
