# A read of a backup never ended while every read waited over 5 s for memory

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** The primary dropped it at each grant, and its gateway queued it again.
- **Cause.** A clone repeats its reads of a backup after a timeout, so the primary drops old ones. It did so for every reader of a backup.
- **Fix.** It drops only a clone's, whose attachment has no log index.
- **Cost.** None. A clone's own reads still need a wait below 5 s.
- **Test.** `UnsentReadsTest.answersReadsOfABackupThatAlwaysWaitLongForMemory`.
