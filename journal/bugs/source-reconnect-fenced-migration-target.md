# A reconnect of a migration's source left the migrated guest without its disks

- **Found by** a model tester of the unreleased handover fixes, with `source_reconnect_fences_migration_target`. Release 0.4.0 did not have it.
- **Trigger.** QEMU with `reconnect-delay` migrates slowly from `g/s@1/1` on north-1 to `g/s@1/2` on north-3, after `attachment handover --instance 2`. Kill and start north-1, wait until the source writes again, and let the migration finish.
- **Symptom.** The handover was cancelled and instance 2 fenced. QEMU completed the migration, and the guest never wrote again.
- **Cause.** The write of any connection that was newer than the target's cancelled the handover, as did any change of the server's definition. Every cancellation had begun to fence the target's number.
- **Fix.** A connection with another instance number than the target's cancels nothing, because it cannot be that client's. Neither does a definition that keeps the disks and adds no driver.
- **Cost.** None. A definition that removes a disk or adds a driver still cancels and fences.
- **Tests.** `HandoverTargetsTest.sourceReconnectsWithoutCancellingTheHandoverToAnotherInstance` and `definitionWithTheSameDisksKeepsTheHandover`.
