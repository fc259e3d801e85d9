# After an operator's takeover, losing only the witness held the older side's writes

- **Found by** a model tester, with `witness_outage_holds_split_group`.
- **Symptom.** With `on_isolation: hold`, north went on writing after an operator's takeover in south, and stopped 9 s after the witness was killed, although the link was up.
- **Cause.** Only the witness and a standby granted a lease.
- **Fix.** An active peer grants one where the witness would: its only epoch since it was standby comes from an operator, and it knows of no revocation that it has not waived. The first condition is in the group's log, and keeps `SINGLE_WRITER`.
- **Rejected.** The revocation alone as the condition. A new primary's copy of the witness's record can be outdated.
- **Tests.** `WitnessOutageTest.lossOfWitnessHoldsNoWriteAfterOperatorsTakeover` (expected to fail before), and `automaticTakeoverKeepsWritesHeldWithoutWitness`.
- **Cost.** None. A second takeover or a restore in south needed [another fix](witness-outage-after-second-takeover.md).
