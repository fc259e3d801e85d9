# With a paused mirror, the standby heard of a client only after 30 s

- **Found by** a model tester of the unreleased fixes, with `standby_hears_of_client_late`.
- **Symptom.** North was lost 15 s after a client had attached and written. The client followed its address, and wrote onto south's older content.
- **Cause.** An attach waited for the next report, which normally comes with the client's first mirrored write.
- **Fix.** The primary sends a report whenever its clients' addresses change.
- **Test.** `StaleClientsTest.standbyHearsOfAClientWhileTheMirrorIsPaused`.
- **Cost.** Up to two exchanges for a tool's connection without `@EPOCH`.
