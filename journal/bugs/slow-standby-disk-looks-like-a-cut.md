# One slow disk in the standby looked like a cut (R4)

- **Found by** an independent, model-run test of lag and status: syncs of 5 s on one follower gave 67 s of lag.
- **Cause.** An answer waits until everything logged has committed. After 20 s without one, the sender ended enforcement.
- **Fix.** When a query is repeated while its answer waits, the primary sends its committed state at once, under its lease. A primary without a quorum has no
  lease, so it stays silent, and its region still counts as cut off.
- **Rejected.** Counting chunk receipts as contact: a primary without a quorum sends those too.
- **Cost.** Such a disk now holds the sender's writes at the RPO.
- **Test.** `PartialLinkFaultTest.holdsWritesWhileAStandbyFollowerConfirmsNoEntry`.
