# The status did not name two followers with hung disks

- **Found by** a model-run tester, and reproduced on real processes with delayed file calls.
- **Symptom.** The group was unavailable, every node was up, and `awaited_nodes` was empty.
- **Cause.** The status named only nodes without a ZooKeeper session or a complete copy. It discarded a survey that one member did not answer.
- **Fix.** It names the needed nodes that are silent for 1 s, unless two members run or none answers. A shard with a hung disk now receives the answers
  to its own surveys and omits its own report, so that it names itself and not the healthy nodes.
- **Tests.** `MaintenanceTest.namesSilentMembersOnlyIfTheyStallTheGroup`; `FailoverTest.surveyFromANodeWithAHungDiskLacksOnlyItsOwnReport`.
