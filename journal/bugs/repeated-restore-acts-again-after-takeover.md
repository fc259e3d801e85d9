# A repeated restore in place runs in the other region (open)

Found by a model tester of 0.4.0, with `repeated_restore_acts_again_after_takeover`. No fix has been attempted.

**Cause,** according to the tester. Only one region records the job, and its silence is read as the job's absence.

**Test.** `RestoreConsistencyTest`, expected to fail.
