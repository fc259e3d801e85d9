# A restore in place after a takeover admitted the peer's idle writer

- **Found by** a model tester (`restore_after_takeover_admits_idle_client`).
- **Symptom.** A proxy had closed an idle guest's connection. During a cut, the standby took over and restored a backup. The guest followed its address, and overwrote its successor's block.
- **Cause.** The standby knew that guest only as an inherited writer. The restore forgot those, and fenced only the reported hosts, which omit a closed connection whose writes are mirrored.
- **Fix.** A restore or a creation records the peer's writers as replaced, and a restore's result names their hosts.
- **Rejected.** Adding them to the fenced hosts: the peer's next report would have dropped them.
- **Cost.** While the peer is lost, every restore fences those hosts again, until a clear.
- **Test.** `InheritedFencesTest.inheritedWriterIsFencedAfterATakeoverAndARestoreInPlace` failed before the fix.
