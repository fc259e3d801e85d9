# A point was `quiesced` although a stop had ended the freeze

Found by a model tester of 0.4.0 (`stopping_server_counts_as_frozen`). A restart during the freeze left the point in the middle of a checkpoint.

**Cause.** The freeze watched the disks' owners, which change only after the exit.

**Fix.** A logged stop is an obstacle, and one that is logged during the freeze fails it. The host thaws before it signals. A stop that the log does not know, as at a shutdown, waits for the thaw.

**Test.** `QuiescedPointTest.restartDuringTheFreezeThawsTheServerAndFailsTheQuiescence` and `doesNotFreezeAServerThatIsStopping`.

**Cost.** A shutdown can begin up to 10 s later.
