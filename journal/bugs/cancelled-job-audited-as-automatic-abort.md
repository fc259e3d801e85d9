# A cancelled failover was audited as an automatic abort

Found by a model tester of 0.4.0, in the console. The group's trail had `(automatic)`, `abort_attempt` and `interrupted`, with advice to repeat the command.

**Cause.** The controller's abort named neither the operator nor the cancellation, and the group dropped its action. Only the job renamed the result.

**Fix.** The abort carries both. The group logs the action, the attempt's operator, and `cancelled` with the job's message. An interrupted attempt has its action and operator too.

**Test.** `ServerStopTest.cancelledFailoverIsAuditedAsItsOperators`.

**Cost.** Two wire fields. With a controller of 0.4.0, the actor is still `(automatic)` and the outcome `interrupted`.
