# A deleted group's points were thinned, and no alert fired

- **Found by** a model tester, with `deleted_group_is_thinned_silently`.
- **Symptom.** 3 of a deleted group's 8 points were thinned. `status` said "no groups", and every series of `custody_recovery_point_groups` was 0.
- **Cause.** The gauge omits deleted groups, as `group list` does.
- **Fix.** A deleted group counts as `thinned`, so `CustodyRecoveryPointsDegraded` fires. It takes no writes, so it is never `refusing_writes`, which would hide that.
  `status` names it too, from the new field `thinned_deleted_groups`. Listing it among the groups would also have put it into `--all`.
  The console's overview has it from the same field of `GET /v1/groups`, which reads the deleted groups anyway. Polling `/v1/status` too would query every group twice.
- **Cost.** One field in two responses.
- **Test.** `SampleGaugesTest.countsADeletedGroupOnlyWhileItsPointsAreThinned`, `GroupRoutesTest.namesDeletedGroup*`, the console's `inactive-groups.test.js` and `ThinnedDeletedGroupTest`.
