# A takeover by the active region forgot `server start --force`

- **Found by** a model tester of the unreleased fixes, with `takeover_forgets_forced_start`. It was a regression from [the wait after a power loss](power-loss-ignored-start-after.md).
- **Symptom.** After the next power loss, the group was blocked by its failed dependency again.
- **Cause.** A note in the activation's timeline is the only mark of a forced start, and the takeover's timeline began without notes. Four later notes, such as those of failed hooks, displaced it too.
- **Fix.** The takeover copies that note, and no other displaces it.
- **Cost.** `report rto` shows the note for that takeover too.
- **Test.** `OrderedRecoveryTest.overrideOutlastsATakeoverByTheActiveRegion`.
