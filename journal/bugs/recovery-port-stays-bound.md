# A closed recovery port stayed bound for a moment

- **Found by** a full test run on a busy machine: `EmbeddedMemberTest` failed once with "Address already in use".
- **Cause.** A listener keeps its port until the thread that is blocked in `accept` has run, and `close` did not wait for that thread.
- **Fix.** It joins the thread.
- **Test.** `RecoveryPortTest`.
- **Cost.** None.
