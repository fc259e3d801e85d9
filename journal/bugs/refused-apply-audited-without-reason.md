# The audit trail did not say why an apply was refused

- **Found by** a model tester's reading.
- **Cause.** A group logs a job's refusal, but not an apply's. The request's own event has only the outcome.
- **Fix.** The node that answers records an `apply_groups` event for each refused or failed group. Appending the reason to the request's event would have escaped the trail's size accounting, and the console parses that detail.
- **Cost.** One audit event for each refused group.
- **Limit.** These events are lost if the node fails within about a second. A file that the command's dry run refuses is never sent, and has no event.
- **Test.** `AuditRoutesTest.recordsWhyAnApplyRefusedAGroup`.
