# Lost points counted as ancestors after a recovery

A model tester of 0.4.0 found it, with the script `lossy_recovery_confuses_points`. `--at` blamed a clock, and offered a lost point first.

**Cause.** The log's indexes repeat within the epoch.

**Fix.** The first point after a recovery or a log comparison begins a new segment of the lineage.

**Cost.** A restart of all replicas adds a position to the lineage.

**Tests.** `PointLineageTest.omitsThePointsThatAStartFromOldMediaHasLost`.
