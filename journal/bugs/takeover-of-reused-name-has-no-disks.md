# An unforced takeover of a reused name succeeded without disks

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A deleted group was restored under its name, and the link was cut during its first copy. The standby's takeover exited with 0 and named a complete snapshot, but had no disks.
  `group apply` there then said `updated` for a creation.
- **Cause.** The earlier group's deletion is a snapshot too, and only the initial one counted as no data.
- **Fix.** That takeover is refused with `no_complete_snapshot`. A forced one, which frees the name after the loss of a region, says that it has no disks. The apply says `created`.
  A status now has `deleted`, and `group list`, `resync`, its plans and the console's review name a deleted survivor.
- **Cost.** Freeing such a name needs `--force`.
- **Test.** `DeletedNameTest.takeoverOfAReusedNameNeedsForceBeforeItsFirstSnapshot`, and the CLI's `namesGroupsWhoseSurvivorIsDeletedInPlanAndBeforeApplying`.
