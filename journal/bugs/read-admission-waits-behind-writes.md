# A read's admission waited behind those of paced writes

- **Found by** a model that read the code; reproduced by its test.
- **Symptom.** With 32 connections of a group awaiting admission for writes, one for a read was told to retry.
- **Cause.** Both shared a limit in `RunningCalls`.
- **Fix.** A read's admission has no limit, because it is answered at once.
- **Cost.** None.
- **Test.** `RunningCallsTest.admitsAReadWhileWritesAwaitAdmission`.
