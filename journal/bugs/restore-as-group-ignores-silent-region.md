# A restore as a group creates a twin while the other region is silent

Found by a model tester of 0.4.0, with `restore_as_group_creates_twin`. The command was repeated with its request ID while the first region was paused, and the other one created the group too.

**Cause.** The CLI took a silent region for one without the job and without the name.

**Fix.** `RestoreOptions.checkNotRunInPeer`, which `backup restore` and `group restore` share, ends the command with exit code 4 unless `--region` is given.

**Test.** `RestoreConsistencyTest.repeatedRestoreAsGroupCreatesNoSecondGroup`.

**Cost.** Every restore as a group needs `--region` while the other region is lost.
