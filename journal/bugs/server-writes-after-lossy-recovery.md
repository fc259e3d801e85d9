# A managed server kept writing after a recovery that lost writes

- **Found by** a model-run tester, as a lead from reading the code; reproduced in the simulator.
- **Symptom.** After `group recover --accept-data-loss`, a running instance reconnected, and wrote from caches that are newer than the disk. The docs said to stop
  the servers first, but a group without a primary cannot stop its managed ones.
- **Cause.** The recovery fenced connections, and the instance stayed the owner of its disks.
- **Fix.** An assignment records the placement's recovery term. An owner from an earlier term is fenced, so its host stops it and starts another.
- **Cost.** A guest cannot flush, so it may be killed after `stop_grace`. A server that started after such a recovery under 0.2.0 restarts once at the upgrade.
- **Test.** `ServerStopTest.replacesAnInstanceThatRanBeforeARecoveryWithDataLoss`.
