# A reseed of the standby ended a replaced writer's fence

- **Found by** a model tester (`reseed_drops_inherited_fence`).
- **Symptom.** After a failover, south had fenced north's former writer. North was reseeded, and that writer then overwrote its successor's block.
- **Cause.** A region that is being reseeded has no layout, and so reports no writers. The active region took that for the end of their entries, and learns of writers only as a standby.
- **Fix.** While the peer has only the initial snapshot, an inherited writer stays as long as the peer reports its host.
- **Cost.** None. A clear in the peer still ends the fence.
- **Test.** `InheritedFencesTest.replacedWriterStaysFencedThroughAReseedUntilItsEntryIsCleared` failed before the fix.
