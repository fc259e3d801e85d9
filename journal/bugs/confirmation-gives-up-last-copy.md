# A confirmation gave up a kept copy that had become the last

- **Found by** a model tester of 0.4.0, with `confirmation_gives_up_last_copy`.
- **Symptom.** The group's replicas were emptied during the prompt, and the order was still stored.
- **Cause.** The confirmed text described only the lost nodes.
- **Fix.** It also names the remaining copies, with their logs' ends unless those may advance. A kept copy is not given up while no member answers with data.
- **Cost.** A prompt must be repeated if a replica gains its first entries meanwhile.
- **Test.** `RecoveryTest.refusesToGiveUpKeptCopyThatHasBecomeTheLast`, `changesRiskOfReleaseWhenRemainingCopyIsLost`.
