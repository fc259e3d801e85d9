# The history checker missed two planted bugs

**Found by** [a run of ten of them](../testing-0.5.0.md#the-history-checkers-planted-bugs). In both cases, the product has a second guard that the patch left in place. The checker is unchanged.

| Planted bug | Second guard | Patch now | Violated in one run |
|---|---|---|---|
| `restore-ignores-attached-clients` | The patch ignored the gateways' answers, but the group's logged entries of clients also refuse the restore | A link to the patch in `directed`, which treats every restore as forced | `GUARDED_RESTORE` (3), `NO_STALE_WRITE` (3) |
| `stale-branch-adopted` | `BranchLifecycle` retires a branch of an earlier split at the peer's next report, usually before a stand-down | The checker has its own patch, which also removes the retirement | `EXACT_ADOPTION` (4), `HONEST_LAG` (2), `HONEST_PROTECTION` (1) |

Both runs were stopped early, and `check verify` judged their histories. The guards were found by reading; the old patches were not run again with the checker.
The simulator still catches its `stale-branch-adopted`, which leaves the retirement in place.

A rerun of the planted bugs that `./test` chooses from found a third miss. None of the 150 seeds of `SimulationTest`'s scenario with failovers caught `takeover-joins-peer-failover`.
The cause was not examined. The patch now names `RequestIdReuseTest`, which catches it.
