# A contradicted checksum starts a rebuild too early (open)

**The first bug.** In one seed of the replication simulation, a flipped checksum entry made a hole look like data, so the peer's zeroes could
never match. `BlockRepairer` retried for 4 s while the replica stayed in sync. The harness saw convergence meanwhile, because it reads only the
first 16 blocks, and failed the other disk. The fix rebuilds the replica as soon as every live peer contradicts its checksum. That also changed the
seed's later faults, so its pass is weak evidence, and there is no directed test.

**What that fix broke,** found by a model's independent reading. A mismatch can also mean that the peer's block is wrong. `containsAll(listLivePeers())`
is true when one peer has contradicted and the other is down, and even when both are then down. The earlier code retried for 4 s in the first case, and waited
in the second. The replica now marks itself damaged, and can be rebuilt from the wrong peer.

**Proposed.** Require a mismatch from every other in-sync member, and at least one live peer. Add directed tests for both bugs, and let the harness read every block.
