# Two emptied nodes counted as in sync

- **Found by** a model tester of 0.4.0, with `empty_replicas_count_as_in_sync`.
- **Symptom.** The restart probe and `region stop` approved stopping the only copy.
- **Cause.** Dead boots stay in the set while fewer than two members remain, and another node counted by its name.
- **Fix.** A node's liveness has its boot ID, which the status, the gauge and the controller compare.
- **Cost.** Until the region has feature level 2, only the probe and `region stop` notice, because they ask the members.
- **Test.** `RedundancyTest`.
