# Resyncs led by different nodes together exceeded a volume

**Found by** reading the code, after [the first fix](resync-that-does-not-fit.md) of row H5.

**How it showed.** In the simulator, two resyncs of 8 MiB passed their point of no return on volumes with 12 MiB free.

**Cause.** Only the primary's node recorded a reservation, and a change of primary forgot it.

**Fix.** Before the point of no return the primary reserves the space on every in-sync member, and goes on if two answer that it fits
(`SpaceReservations`). A member records before it answers, so simultaneous resyncs see each other. The primary renews the part that the logged state still
expects, and a reservation that is not renewed ends after 20 s.

**Rejected.** Deriving followers' reservations from the log alone misses the usual case, one job that starts all its resyncs at once.

**A second round.** An independent, model-run test started 48 resyncs of 12 MiB with 294 MiB available. The 24 accepted ones fitted by their blocks, but four stayed
`standby_full`. A reservation now includes indexes, and an eighth more, up to 128 MiB, for the log and rewrites (`reservesOverheadOfEarlierResync`).
A later tester saw one resync of 200 MiB stall with 202 MiB available, because that overhead counted only against other resyncs. It now counts in a resync's
own check and its dry run too (`refusesResyncThatFitsOnlyWithoutItsOverhead`).

**A third round.** The same tester saw by reading that three requests which reach three members in cyclic order each fit on another pair, so all were accepted.
Unless two members are at most half reserved, the primary now waits for every member, and repeats a request that fits on only two. The last request to be repeated sees the others on
all members (`SpaceReservationsTest`). Always judging the same two members was rejected: it refuses resyncs for good when one of those is the full one.
Always waiting for every member was tried, and delayed stand-downs beside a slow node (`SlowNodeResyncTest`). A member that a request reaches later than
another request's two round trips, or after 1 s, is still judged without it.

**A fourth round.** That repetition made overlapping requests count others that were about to be refused: one of two that fitted was accepted, and in cyclic order none. A refused
request now withdraws its reservation, and starts again after a random delay of up to 1 s, at most twice. That is as safe as a repeated command. With messages delayed by 100 to 200 ms, 300 seeds
of the cyclic order accepted two requests 285 times and one 15 times, and 300 of the overlap always two.

**Cost.** One round trip inside the region per stand-down that has data left to receive, or up to 1 s if space is short and a follower is slow. A refusal by the members takes two more
such queries and up to 2 s. Retries that collide again can still refuse more than necessary, as can a primary's own estimate while it counts an undecided request; a repeated command then accepts them.

**Tests.** `BranchSpaceTest.refusesSecondResyncThatOtherNodeLeads` and `acceptsOnlyTheSimultaneousResyncsThatFit`.
