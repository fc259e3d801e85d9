# The other region's `unhold` ended a `--region` hold

- **Found by** a model tester (`peer_unhold_ends_region_hold`).
- **Symptom.** South's copy was held with `--region`, and then with a hold of all copies. An unhold that reached only north ended both.
- **Cause.** `BackupTable.applyHoldRequest` stored only the source of the latest hold.
- **Fix.** A hold of all copies leaves the mark of a copy's own hold, from feature level 2 on.
- **Cost.** None.
- **Test.** `BackupHoldsTest.keepsAHoldOfOneCopyThroughAHoldOfAllAndThePeersUnhold` failed before the fix.
