# With a paused mirror, the standby heard of a client only after 30 s

- **Found by** a model tester of the unreleased fixes, with `standby_hears_of_client_late`.
- **Symptom.** North was lost 15 s after a client had attached and written. The client followed its address, and wrote onto south's older content.
- **Cause.** An attach waited for the next report, which normally comes with the client's first mirrored write.
- **Fix.** The primary's tick sends a report when a client has an address that the last one lacked.
- **Test.** `StaleClientsTest.standbyHearsOfAClientWhileTheMirrorIsPaused`.
- **Cost.** One exchange for each new address. The window is now one tick, which is 5 s for an idle group.
