# A confirmed loss still applied after running lost nodes had resumed the group

- **Found by** a model-run tester, by reading, and reproduced on real processes.
- **Symptom.** The nodes in `--lost` answered at the prompt of `group recover --accept-data-loss`. The group then restarted and acknowledged writes, and the old confirmation was accepted.
  The description of the loss was true both times, because it is derived from the remaining copies alone.
- **Cause.** The confirmed text had the term only if no lost node answered.
- **Fix.** It has the term unless every lost node that answers with data is damaged. Such a primary raises the term every few seconds, so no confirmation would pass.
- **Limit.** Writes within one term do not change the text. A log position would, but then no recovery of a running group could be confirmed.
  The loss stays within the confirmed text. A remaining in-sync member holds every such write, and its removal from the set changes the text
  (`MaintenanceTest.refusesConfirmedDataLossAfterRemainingCopyHasLeftInSyncSet`). Without one, the text gives up every write that the remaining copy lacks, including those during the prompt.
- **Test.** `MaintenanceTest.refusesConfirmedDataLossAfterIntactLostNodesHaveStartedAnotherTerm`.
