# A member that lost its log wins an election beside an empty replacement (open)

- **Found by** an independent, model-run test of the fixes. By reading, it is no regression.
- **Symptom.** Of three members, one was intact but an epoch behind, one had lost its log, and the third was replaced by an empty one. The region resumed by itself
  from the damaged member's snapshot. The intact member lost its later catalog changes, and a group was not served until the peer announced it.
- **Cause.** An election orders by epoch, and relies on hearing a second member of the newest one. It also admits an empty member, which may be that second one.
- **Not fixed.** It was found too late for a change to be tested. Not tried: wait for `region recover` if a member is empty and the highest epoch and the highest zxid
  belong to different members.
- **Test.** `AdmissionTest.electsNoMemberWithoutLogBesideEmptyReplacement`, expected to fail.
