# A restore in place after a takeover admitted the peer's idle writer (partly fixed)

- **Found by** a model tester (`restore_after_takeover_admits_idle_client`).
- **Symptom.** A proxy had closed an idle guest's connection. During a cut, the standby took over and restored a backup. The guest followed its address, and overwrote its successor's block.
- **Cause.** The standby knew that guest only as an inherited writer. The restore forgot those, and fenced only the reported hosts, which omit a closed connection whose writes are mirrored.
- **Fix.** A restore or a creation records the peer's writers as replaced, and a restore's result names their hosts.
- **Rejected.** Adding them to the fenced hosts: the peer's next report would have dropped them.
- **Cost.** While the peer is lost, every restore fences those hosts again, until a clear.
- **Still open.** A further model tester lost writes on a disk that the guest had only read (`restore_admits_idle_client_to_read_disk`), and after a write with `@EPOCH` from its address (`epoch_writer_ends_restore_fence`). The result then names a host that is not refused.
  Fencing the host in a set that reports do not replace should fix both. It was not built, because no time remained to test it.
- **Open regression.** A guest that has followed a failover stays among the peer's writers after the peer's clear, so a restore during a cut fences it (`restore_fences_cleared_host`). The old bug lost data, so the fix stays.
- **Test.** `InheritedFencesTest.inheritedWriterIsFencedAfterATakeoverAndARestoreInPlace` failed before the fix. That class has a test for each open case, which is expected to fail.
