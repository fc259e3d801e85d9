# An exported `TMOUT` killed a hook

- **Found by** a model that read the code; reproduced by its test.
- **Symptom.** The hook ended with exit code 137 after that many seconds.
- **Cause.** bash applies it to `read`, whose end the supervisor took for the node's death.
- **Fix.** That `read` has `TMOUT=0`.
- **Cost.** None.
- **Test.** `ProcessCommandsTest.hookOutlastsTheReadTimeoutOfItsEnvironment`.
