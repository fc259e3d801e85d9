# Two concurrent rebuilds marked all replicas as damaged

Found by a model tester of 0.4.0, with `concurrent_rebuilds_damage_all`. Each request named the other's nodes as its sources, and no node was rebuilt.

**Cause.** A replica counted as intact until it had applied the entry and reported its mark.

**Fix.** The primary excludes the named nodes from the sources when it logs the entry, until they report the mark.

**Test.** `DamagedRangesTest.concurrentRebuildsLeaveOneSource`.

**Cost.** None.
