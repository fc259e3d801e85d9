# A failover without a common snapshot released custody and never ended

- **Found by** an independent, model-run test of kept copies, which saw it once after a group had continued from one. It repeats in the simulator after
  either region is restored from old media.
- **Symptom.** The failover stopped the servers and released custody, and the peer could never receive the final snapshot.
- **Cause.** The check read the peer afresh, but judged the protection by the committed record of the peer, which still predated the rollback. The fresh
  answer was not yet committed, or was ignored as a delayed one.
- **Fix.** The failover is refused as `not_protected` unless the snapshot in the fresh answer is in the region's history.
- **Test.** `RestoredRegionTest.refusesFailoverWithoutCommonSnapshot`.
