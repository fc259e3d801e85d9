# After a failover, a replaced server can write a disk that it had only read (open)

- **Found by** a model tester, with `failover_unfences_second_disk`.
- **Symptom.** A numbered instance had replaced a server without `@EPOCH`. After a failover, and before the instance started again, that server overwrote the instance's block on its second disk.
- **Cause.** The fence on a server's other disks needs a successor, and the peer reports none that is numbered, managed or on `@EPOCH`.
- **Not built.** Fencing an inherited replaced writer from all its server's disks, without a successor, would be a wider fence than the former region had. It was found too late to test that.
- **Test.** `StaleClientsTest.serverThatAnInstanceReplacedStaysFencedFromItsOtherDiskAfterAFailover`, expected to fail.
