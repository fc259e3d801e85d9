# Groups could resume from a `region recover` that the audit trail lacked

- **Found by** a model that read the manual. It was not run on real processes.
- **Cause.** The request runs without a quorum, so its event waited in its node's memory for the next batch, while the same node confirmed the list of nodes on which the groups resume.
- **Fix.** The confirmation stores the event first. If the node stops before that, the groups wait for another `region recover`, which is stored in the same way.
- **Rejected.** A local file of pending events: it is lost with the node's disk, and adds a format.
- **Cost.** The event is stored twice under one ID, and listed once. An order that was lost with its node, and so resumed no group, is only in that node's log.
- **Tests.** `CatalogRollbackTest.confirmsNoNodeListBeforeTheAuditTrailHasTheRequest`, and an added assertion in `repeatedRequestOrdersNoRecoveryAfterSecondLossOfQuorum`.
