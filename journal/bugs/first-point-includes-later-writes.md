# A group's first point showed later writes, and a fork in 1970

Found by a model tester of 0.4.0, in the console. A point from before any write had 2 to 5 MiB, which grew with later writes.

**Cause.** Without a previous point, the estimate covers all of the layer's files, and later writes are folded into those. The fork's time is 0 for the initial snapshot, and was printed as a date.

**Fix.** The oldest point is counted from its indexes, like a backup. The console and `backup show` print no time for that fork, and the console marks a point's figure as an upper bound.

**Test.** `PointChangeTest.firstPointExcludesLaterWrites`, and `servers.test.js` for the console's label. Only the former was seen to fail without the fix.

**Cost.** One count of indexes for each listing of a changed group. Above 20,000 ranges the figure is still the estimate.
