# A reseed needed the link after its point of no return (S15)

- **Found by** reading the documents against the promise that a resync completes after its point of no return; the simulator confirmed it.
- **Cause.** The seal waited until the sender had logged that the standby's snapshots were about to go, so that a sender that is cut off never claims a lag of 0 for data that is gone.
- **Fix.** The seal waits 4 s at most. The sender's claim stays true, because `takeover --force` recovers from the reseed's backup. Only the deletion of that backup would make it false,
  so that deletion now needs the peer's answer.
- **Failed attempt.** With no wait at all, the sender still reported `protected` just after the job was done, and three tests that wait for that went on too early.
- **Cost.** `backup delete` of that backup is refused with `peer_unreachable` during a cut, until the full copy has arrived or the region takes over.
- **Tests.** `ReseedTest`: `completesWithoutTheLinkAndKeepsWhatTheSenderCountsAsMirrored`, `senderStopsClaimingLagBeforeTheBackupIsDeleted`.
- **A test that depended on timing.** `senderStopsClaimingLagBeforeStandbyIsErased` failed in 2 of 400 seeds of one build, which looked like an understated lag. In both, the new copy had completed before the cut,
  and a takeover found every write in a snapshot, so the lag of 0 was true. The test now drops the copy's chunks, and passed with 1,000 seeds. `takeoverFindsWhatTheSenderClaimsAfterACutAtAnyStep` checks the claim itself;
  with 1,000 cut times, a takeover found the data for all 687 claims.
