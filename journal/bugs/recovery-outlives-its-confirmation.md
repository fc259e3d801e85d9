# Recoveries acted on another state than their prompts had shown

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** During the prompt of `group recover --accept-data-loss`, the lost nodes returned, and the group resumed and acknowledged writes. The confirmation then rebuilt both complete copies
  from the outdated one. During the prompt of `region recover`, the named member was emptied, and the command silently continued from an outdated configuration.
- **Cause.** The confirmed text of a group's risk named only nodes, and the lost ones were never asked. A region recovery compared only the members that did not answer.
- **Fix.** The text names the lost nodes that answer with data, and [the term](confirmed-loss-outlives-term.md), which changes when a group resumes. `region recover` sends the text that it showed (`confirmed_risk`).
- **Rejected.** The nodes' liveness in ZooKeeper changes when a dead node's session expires, and would refuse valid commands. So would the term alone, which a damaged primary raises every few seconds.
- **Cost.** With `--accept-data-loss`, a dead node whose session has not expired delays each survey by 5 s.
- **Limit.** Giving up a kept copy is not refused if the group's other replicas fail during the prompt.
- **Tests.** `MaintenanceTest.refusesConfirmedDataLossAfterLostNodesHaveReturned` and `refusesRegionRecoveryWhosePlanDiffersFromConfirmedOne`.
