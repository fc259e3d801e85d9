# A repeated `backup hold` undid a later `unhold --region`

- **Found by** a model tester (`repeated_hold_undoes_region_unhold`), from a lead.
- **Symptom.** A hold ran while south was down, and crossed the link later. The operator unheld south's copy. The repeat exited with 0, and held it again.
- **Cause.** `MovedRequestCheck` looked for an unheld copy only in the first attempt's region. In the other, such a copy looks like one that the hold has not reached.
- **Fix.** The repeat reads that region's audit trail, and is refused if an operator has unheld the copy since the first attempt.
- **Rejected.** Waiting for the hold to cross, as an unhold does: that refuses every repeat during a cut.
- **Cost.** One more request, only in such a repeat. The comparison uses both regions' wall clocks, and misses an event that the trail has not recorded yet or has dropped. The error is then a further hold, which deletes nothing.
- **Test.** `BackupChangeCommandsTest.repeatedHoldUndoesNoUnholdInTheRegionThatMissedIt` failed before the fix.
