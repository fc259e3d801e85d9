# A deletion erased a group that its prompt had not named

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** A group that got the label while `group delete --selector ... --purge` waited for the answer was erased too.
- **Cause.** The command showed a dry run, and then submitted the selector again. `drill stop` and `failover` did the same; `resync`
  compared, but left a gap.
- **Fix.** The submission carries `confirmed_groups`, with each group's epoch. A new job takes no other, and records those epochs, so a
  group that was deleted and created again is refused. After a prompt the command also repeats the dry run, and stops if it differs.
- **Rejected.** Sending the names in place of the selector would make a retry a `request_id_conflict`.
- **Cost.** One more dry run after a prompt.
- **Tests.** `RoleJobCommandsTest.submitsOnlyPreviewedGroupsAndEpochs`, `namesConfirmedGroupThatJobHasLeftOut`;
  `JobRoutesTest.takesOnlyConfirmedGroupsAtConfirmedEpochs`.
