# A lost reply from ZooKeeper dropped a recovery's result, or an audit event's outcome

- **Found by** a model-run reading of the code and of logs.
- **Symptom.** A recovered group was missing from the answer. An audit event never got its outcome.
- **Cause.** A retried compare-and-set conflicts with itself, and the group then waited for no lost node. A failed write of an outcome was
  only logged.
- **Fix.** After a conflict, the command checks whether its plan is in effect. Outcomes are queued until ZooKeeper answers.
- **Tests.** `MaintenanceTest.reportsRecoveryWhoseReplyWasLost` and `ZooKeeperAuditTrailTest.recordsOutcomeAfterAnOutage`.
