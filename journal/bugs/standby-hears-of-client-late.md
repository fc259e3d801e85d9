# With a paused mirror, the standby heard of a client only after 30 s

- **Found by** a model tester of the unreleased fixes, with `standby_hears_of_client_late`.
- **Symptom.** North was lost 15 s after a client had attached and written. The client followed its address, and wrote onto south's older content.
- **Cause.** An attach waited for the next report, which normally comes with the client's first mirrored write.
- **Fix.** The primary sends a report once an address has had a client for 3 s, and when its last entry ends.
- **Test.** `StaleClientsTest.standbyHearsOfAClientWhileTheMirrorIsPaused`.
- **Cost.** Two exchanges for each such address. A shorter connection causes none.
