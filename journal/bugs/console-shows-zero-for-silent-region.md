# The console showed rates and a lag of 0 for a silent region

Found by a model tester of 0.4.0, in the console. While a group's active region did not answer, it had 0 IOPS, 0 B/s, a highest age of 0 s and no breach.

**Cause.** The sums and maximums covered whichever sides had answered.

**Fix.** A rate is unknown unless the active side or both sides have a current answer. The Lag card names a region whose record it lacks, and gives its peak as unknown or as a lower bound.

**Test.** `outage.test.js`: "states no rate and no lag of a group that is active in a dead region".

**Cost.** None.
