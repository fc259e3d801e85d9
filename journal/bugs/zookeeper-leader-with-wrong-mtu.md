# A ZooKeeper leader with a wrong MTU stayed in office

- **Found by** a model tester of 0.4.0, in 2 of 24 faults: `wrong_mtu_leader_stops_region`.
- **Showed as** a region without ZooKeeper for 40 s or more, so that the faulty node's groups could not fail over. Once, 47 of 60 groups split.
- **Reproduced** with a copy of the script that repeats the fault for 200 s instead of 110 s, times each outage, and also fails at one over 20 s.
  A second copy starts the fault 5 s earlier for one follower than for the other, and fails at an outage over 30 s.

| Cause | Fix | Test in `StuckLeaderElectionTest` |
|---|---|---|
| The leader had logged a proposal that its followers lacked, so it won the next election, and its synchronization timed out after 10 s | A former leader abstains for 4 s. To the protocol it is down, so no vote's meaning changes | `formerLeaderAdoptsTheWinnerThatTheOthersElectMeanwhile` |
| Both followers timed out together, each heard that the other still followed, and both rejoined | A follower waits 0.5 s before it rejoins | `followersThatTimeOutTogetherDoNotRejoinTheirLeader` |
| They timed out in turn. One that is stuck in its synchronization counts as a follower for 10 s, and the other rejoined after 4 s, for good | After such a timeout a follower waits 14 s | `followerWhoseSynchronizationTimedOutOutwaitsTheOtherFollowers`, which checks only the delays |

| Build | Faults | Longest outage | With the followers in turn |
|---|---|---|---|
| 0.4.0 | 10 | 40 s; six more of 15 to 17 s | Not run |
| The first fix | 15 | 17 s | Not run |
| The first two | 20 | No end in 70 s, once; otherwise 6 s | No end in 60 s |
| All three | 20 | 6 s | 14 s and 10 s |

- **Wrong guess.** The tester's cause, the won elections, was only the first. The endless outage needs no election at all, and showed only when the members' state changes were logged.
- **Cost.** If the quorum needs the former leader, its next election starts up to 4 s later. A follower returns 0.5 s later after a pause, and 10 s later after a synchronization that timed out.
