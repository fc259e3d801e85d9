# A failover's outcome omitted a selected group

- **Found by** an independent, model-run test of the console in a real browser (C4): five groups, one already in the target, gave "Done: Fail over 5 groups" with four rows.
- **Cause.** A failover job has no row for a group whose region follows an active peer, and the dialog counted only the job's rows.
- **Fix.** The dialog adds a `not_active` row for each selected group without one, in the check and in the outcome, as it did for backups.
- **Test.** `changes.test.js`, "names a selected group that a failover skips".
