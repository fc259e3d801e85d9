# `backup delete` erased one copy although it was refused, or the other was held

Found by an independent, model-run test of suspected faults of the operator's tools. The console had the same fault in a real browser. With a region silent, a restore reading one copy, or a hold set under the
dialog, one region deleted its copy and the other did not.

**Cause.** Each region judged only its own copy. The clients checked only holds, only in the regions that answered, and the console only in its last listing.

**Fix.** Both clients dry-run the deletion in both regions just before they submit it, and stop if a region is silent or the two differ. With
`target.all_copies`, each region also asks the peer. The query announces the deletion, so a hold or restore there is either in the answer or refused.

A first version refused a restore that already had a pin, for the moment in which a refused deletion was still announced.

It also deleted without the peer's answer, so that a cut did not prevent freeing space. A hold just after the dry runs then kept only one copy, which a
reading of the code found. A deletion of all copies is now refused without that answer.

**Cost and limits.** With a region lost or the link down, deletion needs `--region`, and the console's bulk deletion is refused. A cut or a crash between the two
regions' deletions leaves one copy until the command is repeated.

**Tests.** `BackupCopiesTest.deletesBothCopiesOrNoneDuringConcurrentHold` and `deletesNoCopyWhilePeerCannotReportItsHold`, `BackupChangeCommandsTest.deletesNothing*`, `bulk-backups.test.js`.
