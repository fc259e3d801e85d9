# The regions show different changes for a point of a split (open)

A model tester of 0.4.0 saw 6 MiB against 0 B in the console. In the simulator, a point without a change has 288 KiB in the region that got it as a copy, and one of 64 KiB has 512.

**Cause.** The figure is an upper bound from the region's own layers. After a split the points arrive newest first, so the oldest one's layer does not descend from its predecessor's. No figure was below the true change.

**No fix was built.** An exact count of the indexes covers the same layers, so it needs a comparison of content. The original's figure holds only while both regions keep the same predecessor, so it would need that predecessor's ID in each copy's label.

**Test.** `PointChangeTest.pointsOfASplitHaveTheSameChangeInBothRegions`, expected to fail.
