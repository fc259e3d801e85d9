# A cancellation succeeded after the target had taken the disks

- **Found by** a model tester, with `cancel_succeeds_after_target_claim`.
- **Symptom.** The target of an expired handover attached again, and fenced the source. `--cancel` then exited with 0, although only the target could write.
- **Cause.** A claim changed only a pending handover, and the cancellation took the new owner's number for the source's.
- **Fix.** The target's claim completes an expired handover, so the cancellation is refused, and takes the server's other disks too.
- **Failed attempt.** The first fix only changed the phase. `--complete` then exited with 0 while the source could still write another disk, which a second model tester found.
- **Cost.** The source loses all its disks at the target's first attach.
- **Open regression.** A target whose disks have different instance numbers is fenced from those with a lower one, even while it is connected (`expired_handover_fences_connected_target`). The old bug let two guests write, so the fix stays. `HandoverTargetsTest.targetOfAnExpiredHandoverKeepsItsConnectedDiskWithALowerNumber` is expected to fail.
- **Test.** `HandoverTargetsTest.refusesCancellationOnceTheTargetOfAnExpiredHandoverHasTakenTheDisks` and `targetOfAnExpiredHandoverTakesAllDisksWithItsFirst`, seen to fail without the fixes.
