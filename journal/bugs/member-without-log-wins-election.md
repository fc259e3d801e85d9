# A member that lost its log won an election beside an empty replacement

- **Found by** an independent, model-run test of the fixes. By reading, it is no regression.
- **Symptom.** Of three members, one was intact but an epoch behind, one had lost its log, and the third was replaced by an empty one. The region resumed by itself
  from the damaged member's snapshot. The intact member lost its later catalog changes, and a group was not served until the peer announced it.
- **Cause.** An election orders by epoch, and relies on hearing a second member of the newest one. It also admits an empty member, which may be that second one.
- **Fix.** If the highest epoch and the highest zxid belong to different members, and a member is empty, the region waits for `region recover`, and the status says why.
  That recovery goes by the zxid, and starts a generation, which fences the in-sync sets. It also waits if two members of the newest epoch differ, as after two lost logs.
- **Rejected.** Waiting whenever the two maxima differ: crashes alone cause that, if a former leader has uncommitted transactions.
- **Cost.** With an empty member, that same state now needs an operator. It lasts from an election to the first transaction.
- **Limit.** Changes that only the damaged and the empty member held are gone, and nothing shows that they existed. If the intact member wins by the ordinary
  order, no generation starts. The groups then compare all members of their earlier in-sync sets, and a newer copy elsewhere is kept, as after a start from old media.
- **Test.** `AdmissionTest.electsNoMemberThatMayHaveLostItsLog`.
