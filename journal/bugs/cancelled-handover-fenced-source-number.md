# A cancelled handover fenced its source's instance number

- **Found by** a model tester of the unreleased fixes, with `cancelled_handover_fences_source_number`.
- **Symptom.** After a cancelled handover from instance 7 to instance 7, the source could not attach a new disk, and each later handover to 7 was refused.
- **Cause.** Three places decided for each disk whether the source shares the target's number, so a disk that it had not attached counted as the target's: the cancellation, the check of a new declaration, and an attach during the handover.
- **Fix.** All three use `Handover.findExclusiveTargetNumber`: a number that owns any of the disks is the source's. Its claim of another disk does not cancel the handover.
- **Rejected.** Claiming all disks for that number at the declaration, which would fence a tool that fills the new disk.
- **Cost.** A cancelled target with the source's number can attach the unused disk, as it always could the others.
- **Test.** `HandoverTargetsTest.sourceWithTheTargetsNumberAttachesAnotherDisk`.
