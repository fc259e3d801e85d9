# A completed handover unfenced the number of an earlier, cancelled one

- **Found by** a model tester, with `completion_unfences_cancelled_target`.
- **Symptom.** A handover to instance 8 was cancelled, and the next one kept the source's number, 5. Instance 8 then reconnected, and overwrote acknowledged writes.
- **Cause.** `DiskOwners.claimDisk` set the disk's highest number to the claimant's, which a completion can make the lower one.
- **Fix.** The highest number only rises. In a log of 0.4.0 no claim is below it.
- **Cost.** None.
- **Test.** `HandoverTargetsTest.cancelledTargetsNumberStaysFencedAfterAHandoverToALowerOne`, seen to fail without the fix.
