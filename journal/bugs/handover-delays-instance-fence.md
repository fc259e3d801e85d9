# After an abandoned handover, a higher instance number fenced nothing

- **Found by** a model tester of 0.4.0, with `pending_handover_skips_instance_fence`.
- **Symptom.** A cold start was taken for the target. It read a block, the earlier instance changed that, and the new one wrote its cached copy back.
- **Cause.** A handover never expired, and admitted any higher number on its node.
- **Fix.** `--instance` declares the target's number, and any other number claims the disk at its attach. A handover without a target expires after 60 s. Without `--instance` the two cases are the same at the attach, so the log records the reads of that instance. A write of the source to such a byte completes the handover and fails. Its other writes are equivalent to writes before the attach.
- **Rejected.** Refusing an undeclared higher number, which would break every procedure that followed the manual of 0.4.0. Fencing the source at the first read, because QEMU probes sector 0 when a target starts.
- **Cost.** An undeclared migration loses its source if that writes a byte which the target has read, other than in [QEMU's probes](undeclared-migration-fenced-qcow2-source.md). The hook declares the number.
- **Tests.** `HandoverTargetsTest`.
