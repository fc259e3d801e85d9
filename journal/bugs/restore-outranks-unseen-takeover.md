# A restore in a cut outranks the other region's takeover (open)

Found by a model tester of 0.4.0, with `restore_outranks_unseen_takeover`. No fix has been attempted.

**Cause,** according to the tester. With `--region`, the check for a takeover cannot ask the other region.

**Test.** `RestoreConsistencyTest`, expected to fail.
