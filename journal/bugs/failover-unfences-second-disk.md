# After a failover, a replaced server could write a disk that it had only read

- **Found by** a model tester, with `failover_unfences_second_disk`.
- **Symptom.** A numbered instance had replaced a server without `@EPOCH`. After a failover, and before the instance started again, that server overwrote the instance's block on its second disk.
- **Cause.** The fence on a server's other disks needs a successor, and the peer reports none that is numbered, managed or on `@EPOCH`.
- **Fix.** The region reports a replaced writer as replaced on each of its server's disks.
- **Failed attempts.** Reporting that only while a successor is among the writers missed a numbered instance, which is not recorded there. Adding the disks' owners did not make the test pass either, probably because they end with the region's custody.
  A third version covered only the disks with an entry of that host, and a second model tester lost a write on an idle one (`failover_unfences_idle_disk`). `InheritedFencesTest` has that case.
- **Cost.** After a failover or takeover, a host that is fenced from one disk of a server is fenced from the others too, until a clear, even if its successor has sent `DISC`.
- **Test.** `StaleClientsTest.serverThatAnInstanceReplacedStaysFencedFromItsOtherDiskAfterAFailover` failed before the fix.
