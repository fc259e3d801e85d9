# A ZooKeeper leader with a wrong MTU kept winning elections

- **Found by** a model tester of 0.4.0, in 2 of 24 faults: `wrong_mtu_leader_stops_region`.
- **Showed as** a region without ZooKeeper for 40 s or more, so that the faulty node's groups could not fail over. Once, 47 of 60 groups split.
- **Reproduced** with a copy of the script that repeats the fault for 200 s instead of 110 s, times each outage, and also fails at one over 20 s. On 0.4.0 the outages lasted 1, 17, 15, 40, 15, 5, 6, 16, 16 and 16 s.
- **Cause.** The leader had logged a large proposal that its followers lacked, so it had the best vote. Each synchronization then timed out after 10 s, and each further election was a race.
- **Fix.** A member whose leadership has ended stays out of the next election for 4 s. To the protocol that is a member that is down, so no vote's meaning changes. The outages then lasted NEW s.
- **Rejected.** Abstaining only after a failed synchronization, which leaves 15 s, more than an `auto_takeover` of 10 s.
- **Test.** `StuckLeaderElectionTest.formerLeaderAdoptsTheWinnerThatTheOthersElectMeanwhile`.
- **Cost.** If the quorum needs the former leader, its next election starts up to 4 s later.
