# A cancelled handover's target took the disk from the running source

- **Found by** a model tester of 0.4.0, with `cancelled_target_claims_disk`.
- **Symptom.** The target's first write failed. QEMU reconnected with its higher instance number, claimed the disk, and overwrote the source's block.
- **Cause.** A cancellation dropped the targets without recording their number.
- **Fix.** Every cancellation fences that number on all the server's disks. An owner with the same number keeps them. While the handover is pending, that number cannot claim a disk either.
- **Cost.** A repeated migration needs a higher number.
- **Test.** `HandoverTargetsTest.cancellationFencesTheTargetsInstanceNumberOnAllDisks`.
