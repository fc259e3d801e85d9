# Seventeen applies removed points at once

A model tester of 0.4.0 found it, with the script `repeated_applies_erase_points`. A stolen token could avoid the delay of 24 hours.

**Cause.** The list of former schedules stopped recording at 16 entries.

**Fix.** Each point stores its former `keep` and the end of the delay.

**Cost.** A further reduction restarts the delay. The fix needs feature level 2.

**Tests.** `PointRetentionTest.delaysAShorterKeepAfterAnyNumberOfApplies`.
