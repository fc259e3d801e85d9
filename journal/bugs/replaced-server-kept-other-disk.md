# A replaced server kept its second disk, and locked its successor out of it

- **Found by** a model tester of the unreleased fixes, with `replaced_server_keeps_other_disk`.
- **Trigger.** A writes `g/log@1` and `g/data@1`, two disks of one server. B attaches to both from another address, reads `data` and writes `log`. A writes `data`. B writes `data`, and reconnects.
- **Symptom.** A's write was acknowledged, and B got `EPERM` on `data`.
- **Cause.** The fence applied to one disk, and B's return after its failed write made it the rival of A.
- **Fix.** A replaced writer is fenced from all the disks of that server while its successor, with another identity, is the replaced disk's writer. A fenced writer has no rivals.
- **Cost.** A's refused write replaces the disk's session, so B reconnects once.
- **Test.** `ReplacedServerTest.fencesAReplacedServerFromItsOtherDiskAndAdmitsItsSuccessorThere`.
