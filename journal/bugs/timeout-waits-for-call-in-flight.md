# `--timeout` did not limit a call in flight

- **Found by** a model-run comparison of the documents.
- **Symptom.** The changelog said that it limits the whole command, but a node that answered probes could keep a call, and the command, for an hour.
- **Cause.** Only the steps between calls looked at the deadline.
- **Fix.** A call is abandoned 15 s after the deadline, with exit code 4. Those seconds let a command that has timed out read the state that it prints.
- **Test.** `NodeFailoverTest.abandonsCallThatOutlastsCommandTimeout`.
