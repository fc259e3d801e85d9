# A new group started before the dependency that its file created again

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** The dependency's name had been deleted, and its creation came later than the dependant's.
- **Cause.** A deleted dependency counted as absent at once.
- **Fix.** After a creation, it counts as absent only after 1 minute. An apply refuses a deleted dependency that is not in its file, so no other apply waits. Takeovers and restores are unchanged.
- **Cost.** One minute, if the dependency's creation fails.
- **Test.** `OrderedRecoveryTest.newGroupWaitsForTheNewCreationOfADeletedDependency`.
