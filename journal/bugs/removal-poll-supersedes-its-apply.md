# A disk's removal could not be repeated, because of its own polling

- **Found by** a model tester of the unreleased fixes, with `timed_out_removal_cannot_be_repeated`.
- **Symptom.** After a timeout, the repeat that the command advised was refused with `request_id_conflict`.
- **Cause.** Each poll sent only the stopping groups, which counted as another, later apply.
- **Fix.** A poll sends the whole file with `pending_groups`. It is checked against the first request's record, and neither stores one nor supersedes anything. So a later apply of a stopping group now also refuses the first poll.
- **Rejected.** Polling with the whole file would apply thousands of groups each second. Polling without a record could undo a later apply that keeps the disk.
- **Cost.** A field of the request, from feature level 2. The node validates the whole file for each poll.
- **Tests.** `RepeatedRequestsTest.continuationDoesNotSupersedeItsApply`, `GroupApplierTest.continuesTheSameRequestWhileServersStop`.
