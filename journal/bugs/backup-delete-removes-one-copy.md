# `backup delete` erased one copy although it was refused, or the other was held

Found by an independent, model-run test of suspected faults of the operator's tools. The console had the same fault in a real browser. With a region silent, a restore reading one copy, or a hold set under the
dialog, one region deleted its copy and the other did not.

**Cause.** Each region judged only its own copy. The clients checked only holds, only in the regions that answered, and the console only in its last listing.

**Fix.** Both clients dry-run the deletion in both regions just before they submit it, and stop if a region is silent or the two differ. With
`target.all_copies`, each region also asks the peer. The query announces the deletion, so a hold or restore there is either in the answer or refused.

A first version refused a restore that already had a pin, for the moment in which a refused deletion was still announced.

**Cost and limits.** With a region lost, deletion needs `--region`, and the console's bulk actions are refused. While the link is down only the dry runs check,
so a hold in the milliseconds after them keeps one copy, with exit code 3. Requiring the link would prevent freeing space during a cut.

**Tests.** `BackupCopiesTest.deletesBothCopiesOrNoneDuringConcurrentHold`, `BackupChangeCommandsTest.deletesNothing*`, `bulk-backups.test.js`.
