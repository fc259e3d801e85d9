# A region recovery elected a member that had lost its log

- **Found by** an independent, model-run test of the fixes. It is no regression.
- **Symptom.** One member was intact but an epoch behind, one had lost its log, and the third did not boot. `region recover` named the intact one, the other led, and the
  only catalog was truncated.
- **Cause.** The epoch files outlived the log, and elections order by epoch first. A recovery may hear no second member of that epoch.
  Nor may an election beside an empty member: see `member-without-log-wins-election.md`.
- **Fix.** A recovery and its plan choose the highest zxid. A member that would beat that by its epoch sets its database aside. Epoch files without a database are deleted.
- **Cost.** If an intact member stopped after an election but before its first transaction, a recovery can prefer an older leader's uncommitted transactions to it.
  Every node writes one as it reconnects, so that window is short.
- **Tests.** `EmbeddedMemberTest.recoversFromIntactMemberAlthoughOneWithoutLogHasHigherEpoch` and `AdmissionTest.takesLostLogForNoIndependentRecovery`.
