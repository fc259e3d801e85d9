# A takeover by the active region could make an idle group's last 15 minutes unknown

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Symptom.** After a change of primary, `report rpo` had no record of the time since the last logged segment.
- **Cause.** The mark that lets the next primary continue the record still had the earlier epoch.
- **Fix.** A primary logs its segment when the epoch changes.
- **Cost.** One log entry.
- **Test.** `RpoHistoryRecordingTest.continuesTheRecordOfAnIdleGroupThatItsRegionHasTakenOverAgain`. Its first version changed the primary 5 minutes after the takeover, and passed without the fix.
