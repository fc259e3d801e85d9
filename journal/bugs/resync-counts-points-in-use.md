# A resync counted the space of points that were being read

- **Found by** a model's reading, and reproduced in the simulator.
- **Symptom.** A resync passed its point of no return with half of the space that it needed, although readers had claimed every point.
- **Cause.** Thinning skips the points in use, and the estimate of what it frees did not.
- **Fix.** The estimate omits the points that a reader's claim, a restore, a clone or an operator's copy keeps.
- **Cost.** Such a resync is refused as `insufficient_space` until the reader ends. A reader that starts after the acceptance can still delay it, as a writer can.
- **Test.** `PointThinningTest.refusesAResyncThatNeedsTheSpaceOfPointsWithAReader`.
- **What failed.** The first test reduced the volumes' capacity, which also reduces their reserve, so the resync fitted.
- **Not changed.** A point does not expire while it is read. The manual promises that.
