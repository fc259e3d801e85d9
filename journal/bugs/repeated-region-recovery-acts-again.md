# A repeated `region recover` acted again

- **Found by** a model developer, by reading.
- **Symptom.** Repeated with its request ID after a second loss of the quorum, the command recovered the region again. With a quorum, it confirmed a later recovery's list of nodes.
- **Cause.** Request records are in ZooKeeper, which has no quorum then.
- **Fix.** The node that took the order stores a digest of its ID before it confirms the list of nodes. Each member reports those digests with its history, which needs no quorum, and a repeat is refused. Members of 0.4.0 ignore the znodes and the field, so no feature level is needed.
- **Limits.** An order whose node failed before that was never completed, and may be repeated. If no answering member has the recovered database, nothing in the region knows the ID. A dry run has no ID, so the refusal follows the prompt.
- **Tests.** `CatalogRollbackTest.repeatedRequestOrdersNoRecoveryAfterSecondLossOfQuorum` and `repeatedRequestConfirmsNoLaterRecovery`, on real ensembles.
- **Changed test.** They replace the test in `RepeatedRequestsTest` that was expected to fail, whose fake region had no members. That class now checks that the API passes the ID on.
