# An automatic takeover used a snapshot of any age after an outage of the witness and the link

- **Found by** a model tester, with `takeover_after_witness_outage`.
- **Symptom.** South reached the witness first after an outage of 65 s, and took over without 65.6 s of writes. The limit was 20 s.
- **Cause.** The [limit](automatic-takeover-from-old-snapshot.md) took the time since the witness had heard north for time without writes, although the witness had heard nobody.
- **Fix.** The witness also returns the part of the silence in which it has heard the requester without a gap. Only that counts, unless the group has `on_isolation: hold`, which stops its writes without a lease. [That exception was wrong](takeover-after-suspended-hold-or-reset.md).
- **Rejected.** Crediting no silence beyond the period: one change of the standby's primary would then leave a lost region to an operator.
- **Cost.** A group without `hold` needs an operator if the standby's region or the witness was away for longer than the limit when the active region was lost.
- **Test.** `WitnessOutageTest.takesOverAfterOutageOfWitnessAndLinkOnlyWithinTheLimit`.
