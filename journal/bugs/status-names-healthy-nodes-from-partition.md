# The status of a partitioned node named the two healthy nodes

- **Found by** a model-run tester, on real processes.
- **Symptom.** A `custody status` that began within 2 s of its node's partition advised `group recover --lost` for the two nodes that had continued without it.
- **Cause.** [The survey of silent members](status-omits-hung-followers.md) used the placement from before the query, in which the asking node was still in sync.
- **Fix.** It names no silent member of a group whose in-sync set has changed since then.
- **Cost.** If that group is still unavailable, only the next status names its silent members.
- **Test.** `MaintenanceTest.omitsSilentMembersThatContinuedWithoutTheAskingNode`.
