# A group recovery continued empty beside a complete former replica

- **Found by** a model tester of 0.4.0, with `recover_ignores_former_replica`.
- **Symptom.** It said that no copy remained, while a drained node held every write.
- **Cause.** It surveyed only the replicas, members and kept copies.
- **Fix.** It surveys every running node. Without an in-sync copy, it also needs the answer of each former replica.
- **Cost.** A dead former replica must then be named in `--lost`.
- **Test.** `RecoveryTest.continuesFromFormerReplicaThatLeftInSyncSet`.
