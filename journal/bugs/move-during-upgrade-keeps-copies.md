# A move during the upgrade from 0.4.0 leaves kept copies (open)

- **Found by** a model tester (`move_during_upgrade_leaves_kept_copies`). It is a cost of this release's rule for histories that began in term 1.
- **Symptom.** A replica moves off a node while that restarts, below feature level 2. The node keeps its outdated copy, and cannot take the group again, which can block another node's drain. Nothing is lost.
- **Cause.** A copy stores its lineage only at level 2. Without one, `CopyGuard.hasAmbiguousTerm` cannot tell this copy from one whose group the catalog has forgotten and created again.
- **Why it is open.** Applying the rule only at level 2 would drop it exactly where it is needed, because old media bring back level 1. Storing the lineage earlier would not help a node that goes down with 0.4.0, as each does in its upgrade.
  A proof of ancestry needs a comparison of content with the primary, which was not built.
- **Way out.** `group recover --lost NODE --accept-data-loss`, which `status` names. The upgrade steps now say to let moves finish before each restart.
- **Test.** `ForgottenHistoryTest.deletesCopyOfEarlierReleaseThatWasMovedDuringItsNodesRestart` is expected to fail.
