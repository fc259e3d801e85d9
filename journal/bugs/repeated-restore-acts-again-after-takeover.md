# A repeated restore in place acts again after a takeover

Found by a model tester of 0.4.0, with `repeated_restore_acts_again_after_takeover`. North restored a backup and was lost. South took over, and the same command with its request ID replaced south's disks.

**Cause.** The CLI took a silent region for one without the job.

**Fix.** `RestoreOptions.checkNotRunInPeer` ends the command with exit code 4 if its explicit request ID may belong to a silent region, unless `--region` chooses the side.
With `--region`, a job in the other region is a conflict. An empty job in the other region would not have helped when that region is silent at the first attempt.

**Test.** `RestoreConsistencyTest.repeatedRestoreInPlaceDoesNotActAfterTakeover`.

**Cost.** A first restore with `--request-id` needs `--region` while the other region is lost.
