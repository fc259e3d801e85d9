# A deleted group's points were thinned, and no alert fired

- **Found by** a model tester, with `deleted_group_is_thinned_silently`.
- **Symptom.** 3 of a deleted group's 8 points were thinned. `status` said "no groups", and every series of `custody_recovery_point_groups` was 0.
- **Cause.** The gauge omits deleted groups, as `group list` does.
- **Fix.** A deleted group counts as `thinned`, so `CustodyRecoveryPointsDegraded` fires. It takes no writes, so it is never `refusing_writes`, which would hide that.
- **Not changed.** `status` and the console list no deleted groups, and so do not show their thinning.
- **Cost.** None.
- **Test.** `SampleGaugesTest.countsADeletedGroupOnlyWhileItsPointsAreThinned`.
