# A standby that regained a little space every few seconds kept the RPO suspended

- **Found by** a model tester, with `intermittently_full_standby_keeps_suspension`.
- **Symptom.** After a cut of 6 s, the lag rose to 79 s at an RPO of 10 s, with no write paced or held.
- **Cause.** A [blocked catch-up](blocked-catch-up-keeps-suspension.md) needed 10 s without an instant of free space.
- **Fix.** Blocked time adds up, and a quarter of the unblocked time is deducted.
- **Rejected.** A plain sum: the checkpoints of a catch-up of hours would reach it.
- **Cost.** A standby that is full for over a fifth of a catch-up holds the writes until that ends.
- **Test.** `RpoSuspensionTest.holdsWritesOnceAStandbyThatIsFullMostOfTheTimeBlocksTheCatchUp`.
