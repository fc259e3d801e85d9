# The whole-system simulator missed two planted bugs

**Found by** [a rerun of the planted bugs](../script-check-0.4.0.md). The product was right in both cases.

| Planted bug | Why it was missed | Now |
|---|---|---|
| `skipped-bulk-fsync` | A crash tore the unsynced blocks on one replica, and another repaired them. The sync of a placeholder's header also covers its blocks, so only entries that carry their blocks are exposed | `Simulation` injects no damage, and now fails if a store reports any |
| `chunk-staged-across-gap` | The patch planted no wrong content, because `ChunkReceiver` checks the address again before it logs a chunk | The patch removes both checks |

`SimulationTest.keepsPromisesUnderFaults` caught each in at least 10 of its 300 seeds, and passes without them. Both patches name that test class again.
