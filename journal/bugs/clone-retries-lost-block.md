# A read of a backup's lost block through a restored group or drill never ended

- **Found by** an independent, model-run tester of the clients, by reading. It was reproduced in the simulator only.
- **Symptom.** After the clone had repaired one of its own blocks, the read was resent without end, in place of `EIO`.
- **Cause.** The primary judged the backup's error by whether its own last damage could be repaired.
- **Fix.** The backup's error replaces that judgement. It costs nothing.
- **Test.** `LostBackupBlockTest.failsReadOfLostBlockAfterRestoredGroupRepairedAnother`.
