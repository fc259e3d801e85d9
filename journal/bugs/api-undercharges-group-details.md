# The API charged 4 KiB for a group's spec, backups and history

- **Found by** a model's reading of the journal's admitted limits. A unit test shows the missing charge; no node was made to run out of heap.
- **Cause.** `group apply` and `backup list` hold every selected group's detail, and were charged 16 MiB for 4,000 groups. Those groups' specs alone take 22 MiB
  (`../request-limits.md`), and each backup carries another. Concurrent requests could therefore hold many times their quarter of the heap.
- **Fix.** Each detail, and each further page of backups, is charged when it arrives: four times the measured size of its specs, and 512 bytes for each backup
  or event. A request that no longer fits gets 503, and its calls are cancelled.
- **Cost.** Fewer large listings run at once. The factors are estimates from that table.
- **Test.** `RequestLimitsTest.chargesTheSpecsThatGroupsReturn`.
