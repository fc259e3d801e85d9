# A repeated `group rebuild` copies the replica again

Found by a model tester of 0.4.0, with `repeated_rebuild_acts_twice`. It needed no fault.

**Cause.** The request ID reached only the audit trail.

**Fix.** The [request records](../request-records.md) answer a repeat with the first response. For a resend, or an attempt whose API node failed, the group keeps the IDs of its last 8 rebuilds.

**Test.** `RepeatedRequestsTest`, `ReplicaVerificationTest.repeatedRebuildLogsNothing`.

**Cost.** A stored field in the log entry and the group's state, from feature level 2. Below it, the repeat of an attempt whose node failed still copies again.
