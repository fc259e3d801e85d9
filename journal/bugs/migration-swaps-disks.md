# A migrated guest wrote one disk's data onto another

Found by a model tester of 0.4.0 (`migration_swaps_reordered_disks`, `migration_to_new_driver_shifts_disks`). After an apply had reordered a running guest's disks or changed its driver, `server migrate` exited with 0, and the guest's writes landed on the wrong disks.

**Cause.** The target was built from the present spec. QEMU gives each device the next free PCI slot, and a migration matches devices by slot alone.

**Fix.** An instance records its driver, a digest of that driver's command and template, its parameters and its disk order. Its host reports any difference from the next start, and the primary then refuses. Independently, both hosts read each disk's PCI address from their running QEMU, and the primary completes a migration only if the two descriptions are equal. The target is paused until then.

**Test.** `InstanceDefinitionTest`, `QemuDiskLayoutTest`.

**Cost.** A guest that 0.4.0 started must restart once before it can migrate. Two monitor calls for each disk, on each host.

| Option | Verdict |
|---|---|
| Compare the disk order only | Misses another driver, and an edited command |
| Require equal commands on both hosts | Refuses hosts that differ in a path or a bridge, and still misses an edited wrapper script |
| Compare only the record with the spec, at the primary | A report can be older than the spec, and the target can be started from an older plan than the source compares with |
| Refuse unless the host has confirmed "unchanged" | After each change of primary the report is briefly missing, and a drain would then plan a restart in place of a migration |
| Fixed PCI addresses | Changes the hardware of existing guests, and collides with the devices of users' commands |
