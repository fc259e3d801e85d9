# One token erased the audit trail

- **Found by** a model tester of 0.4.0, with `team_token_erases_audit_trail`.
- **Symptom.** 60 large applies displaced every other event.
- **Cause.** The trail deleted its oldest segments, whoever had written them.
- **Fix.** A segment has one actor. Beyond its size the trail deletes events older than 90 days, and then from the actor with the most bytes (`AuditRetention`). A fixed quota for each actor would leave ZooKeeper's memory unbounded, and one for each group could be diluted by creating groups.
- **Cost.** A flood can still shrink a larger actor to the flooder's size. All automatic events have one share. A node reads a full trail once.
- **Test.** `ZooKeeperAuditTrailTest.deletesOnlyTheEventsOfTheActorThatFillsTheTrail`.
- **Open.** That cost is reproduced by `keepsTheEventsOfALargeActorThroughAFlood`, which is expected to fail. A full trail of fixed size must take space from the larger actor, drop the newer actor's events, or refuse its changes, which could block a takeover.
