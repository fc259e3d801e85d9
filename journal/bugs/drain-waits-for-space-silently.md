# A drain waited for space without saying so

- **Found by** a model-run tester, and reproduced on real processes with a full spare node.
- **Symptom.** `node drain` repeated its count of replicas until its timeout, and `status` showed nothing.
- **Cause.** The planner leaves a replica without a target where it is, and nothing reported that.
- **Fix.** Both commands run the planner on that node's groups, as if no copy were in progress. If it moves none, they give the cause and the next step (`blocked_drains`).
  They also name a chosen target on which a primary reports that its copy waits for space.
- **Tests.** `MaintenanceTest.namesDrainOnlyWhileItsReplicaFitsOnNoOtherNode` and `namesDrainWhoseChosenTargetLacksSpace`.
