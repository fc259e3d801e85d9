# A drain left fewer than three storage nodes

- **Found by** an independent, model-run test of suspected faults of the core.
- **Symptom.** Drains of empty nodes, two concurrent drains, and a drain beside a dead node were all accepted.
- **Cause.** The check ran only for a node with replicas, counted dead nodes, and was not part of the write.
- **Fix.** Every drain and removal is checked, and is one transaction on a common version. A drain counts only running nodes.
- **Tests.** `MaintenanceTest`.
