# A cut just after a change of the witness held an idle `hold` group

- **Found by** a model tester, by reading. The simulator reproduced it.
- **Cause.** A group can use the new witness once its standby has logged the change, and an idle group is advanced only every 5 s.
- **Fix.** A change of the witness advances all groups at once, as a change of the link does.
- **Cost.** All groups log the change at the same time. Not measured.
- **Remains.** A cut within that commit and one round trip still holds the group until the link returns, or until a takeover in its own region.
- **Test.** `WitnessOutageTest.cutJustAfterAChangeOfTheWitnessHoldsNoIdleGroup`.
