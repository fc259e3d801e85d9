# A migration without `--instance` took a qcow2 disk from the running source

- **Found by** a model tester of the unreleased handover fixes, with `undeclared_migration_fences_qcow2_source`. Release 0.4.0 did not have it.
- **Trigger.** `qemu-io` has a new qcow2 image open on `g/d@1/1`. Declare a handover without `--instance`, start QEMU with `-incoming defer` on `g/d@1/2`, and let the source write a new cluster.
- **Symptom.** The write failed with `ESHUTDOWN`, and the handover was `completed` before any memory had been sent.
- **Cause.** The source's write to a byte that an undeclared instance has read [fences the source](handover-delays-instance-fence.md). A migration's target reads qcow2's tables when it opens the image.
- **Fix.** The reads that a waiting QEMU makes are not recorded: those within the first 512 bytes, and all those of a disk whose header, as the target read it, has qcow2's magic number (`RecordQcow2Disk`). QEMU reads the tables again when the guest arrives.
- **Rejected.** Refusing the undeclared attach, which fails every migration by the manual of 0.4.0. Refusing the target's first write, which loses the guest on arrival.
- **Remaining gap.** A cold start of a qcow2 guest that attaches to an abandoned, undeclared handover before its expiry sends the same requests as a target. It fences the earlier instance only at its first write, as in 0.4.0. `--instance` closes that gap for every other number.
- **Tests.** `HandoverTargetsTest.undeclaredTargetOpensAQcow2ImageWithoutFencingTheSource` and `undeclaredTargetProbesTheFirstSectorWithoutFencingTheSource`.

**Cost.** The remaining gap above.
