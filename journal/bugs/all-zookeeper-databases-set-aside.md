# Members that all set their databases aside started a new region

- **Found by** a model-run review of `ReplayVerifier`, which asked what a false positive would do.
- **Symptom.** By reading, and in a unit test. If every member failed to load its database, they bootstrapped an empty region. The nodes refused it,
  and a later join could replace `zookeeper/previous`, the only copy of the catalog.
- **Cause.** An empty history was taken to mean that the member never had data.
- **Fix.** Members bootstrap only if none of their nodes has a region ID. Otherwise they wait, and touch nothing.
- **False positives.** None was found that hits several members, by reading ZooKeeper 3.9.6. Every zxid that a leader draws is logged, also for a failed
  request. The digest of an epoch's first transaction is computed with no change outstanding, from a tree that a fuzzy replay has brought to the same state
  on every member.
- **`First digest mismatch` after a wipe** has a harmless cause. A leader sends a fuzzy snapshot without the zxid at which it ends, so the follower compares
  digests while it replays transactions that the snapshot already holds. If an epoch starts among those, that one member sets its database aside at its next
  start, and copies the leader's. The latter was not reproduced. For the former, see `zookeeper-errors-without-effect.md`.
- **Test.** `AdmissionTest`, the rows `N N 0` and `0 0 0`.
