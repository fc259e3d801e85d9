# A contradicted checksum starts a rebuild too early

**The first bug.** In one seed of the replication simulation, a flipped checksum entry made a hole look like data, so the peer's zeroes could
never match. `BlockRepairer` retried for 4 s while the replica stayed in sync. The harness saw convergence meanwhile, because it reads only the
first 16 blocks, and failed the other disk. The fix rebuilds the replica as soon as every live peer contradicts its checksum. That also changed the
seed's later faults, so its pass is weak evidence, and there is no directed test.

**What that fix broke,** found by a model's independent reading. A mismatch can also mean that the peer's block is wrong. `containsAll(listLivePeers())`
is true when one peer has contradicted and the other is down, and even when both are then down. The earlier code retried for 4 s in the first case, and waited
in the second. The replica now marks itself damaged, and can be rebuilt from the wrong peer.

**The proposed fix was not enough.** It required a mismatch from every other in-sync member. But a node that is down leaves the set within seconds, and
the code before the regression also rebuilt from the wrong peer, only 4 s later.

**Fix.** The stored block is a third source of evidence. If it equals the peer's, two copies agree against one checksum, and the rebuild starts at once.
Otherwise the reply counts as a refusal: reads of that one block fail, and it is requested again when a replica returns. Only when every other replica
is in sync and has refused does the checksum count as damaged. Attempts are not counted while a peer mismatches.

**Cost.** If both a block and its checksum are damaged while a replica is down, that block is unreadable there until the group has all its replicas.

**Tests.** `RepairTest.damagedChecksumEntryIsReplacedWithoutRetries` and `peerWithWrongDataCausesNoRebuildWhileAnotherReplicaIsDown`.
The replication harness now reads the whole address space.
With that, seed 14 passes on the code before either fix too: its failure was a second disk fault that the harness should not have injected.
