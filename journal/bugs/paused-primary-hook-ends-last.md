# The hook of a paused primary published a former host last

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** It ended after the new primary's run, which named the server's new host.
- **Cause.** [A paused node's hook](orphaned-hook-overwrote-later-run.md) runs until its timeout, and the new primary took its first success as final.
- **Fix.** A hook that was pending at a change of the primary stays pending until a run succeeds that began one timeout later. That holds through further changes, with no new stored state. A hook also runs only once it is pending in the committed state.
- **Rejected.** Delaying the first run, which would add a minute to a recovery.
- **Cost.** One more run after such a change. Its `run_hook` event comes one timeout later, and `report rto` lists the hook as not succeeded until then.
- **Test.** `OrderedRecoveryTest.publishesTheNewHostAfterTheHookOfAnEarlierPrimaryHasEnded`.
