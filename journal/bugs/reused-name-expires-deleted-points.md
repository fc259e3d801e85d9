# A reused name shortened a deleted group's retention

A model tester of 0.4.0 found it, with the script `reused_name_expires_deleted_points`. A point whose `keep` had been raised to 30 days was gone after 50 hours.

**Cause.** Only the schedule in the point's own label protected it from the new group's.

**Fix.** The point stores its `keep`. The deletion also carries the last schedule, because a standby can skip it.

**Cost.** None.

**Tests.** `PointRetentionTest.keepsTheLastRetentionOfADeletedGroupWhoseNameIsReused`.
