# A repeated `region recover` acts again (open)

A model developer found it by reading. Repeated with its request ID after a second loss of the quorum, the command recovers the region again.

**Cause.** Request records are in ZooKeeper, which has no quorum then, so the route is `UNRECORDED`. The command makes a new dry run, so with `--yes` it confirms the new risk too.

**No fix yet.** None was attempted. The members could store the ID as the generation's recovery ID and report it, which changes the recovery port's protocol, and must work with members of 0.4.0 and no readable feature level.
That could not cover a loss of every member's disk.

**Test.** `RepeatedRequestsTest.repeatedRegionRecoveryDoesNotActAfterSecondLossOfQuorum`, expected to fail, and seen to fail at its last assertion. It shows that the API passes the order on twice. A fix in the members needs a test with an ensemble in its place.

**Cost.** None.
