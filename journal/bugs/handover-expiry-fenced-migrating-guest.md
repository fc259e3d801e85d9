# A handover expired during a long migration, and fenced the arriving guest

- **Found by** a model tester of the unreleased handover fixes, with `handover_expires_during_migration`. Release 0.4.0 did not have it.
- **Trigger.** QEMU with `reconnect-delay` migrates for 135 s from `g/s@1/1` to `g/s@1/2` on north-3, after `attachment handover --instance 2`. Kill and start north-3 at the beginning. The waiting QEMU sends no request, so it reconnects only when the guest resumes.
- **Symptom.** "No target was attached for 60 s" fenced instance 2, and the migrated guest never wrote.
- **Cause.** The expiry took a closed connection for an abandoned migration.
- **Fix.** Once the target's number has been admitted, the expiry (`ExpireHandover`) does not fence it. Its next attach claims the disk, which is right for both an arriving guest and a cold start. A later `--cancel` or declaration still fences it.
- **Rejected.** No expiry for a declared number: a cold start with that number would pass for the target without a time limit.
- **Cost.** After such an expiry the disks change owner one by one, and `--complete` is refused.
- **Test.** `HandoverTargetsTest.targetThatLostItsConnectionsWritesAfterTheExpiryUnlessCancelled`.
