# After a failover, a removed disk's name was reused without `--force`

- **Found by** a model tester, with `failover_forgets_removed_disk`.
- **Symptom.** The removed disk's guest followed its address, and overwrote a block of the new disk.
- **Cause.** The check consulted only this region's removals and entries.
- **Fix.** It also refuses while the peer reports any client's host.
- **Cost.** The report does not name the disk, so another disk's client causes the refusal too. `--force` or a clear in the peer ends it.
- **Test.** `DiskLifecycleTest.laterDiskNeedsForceAfterAFailoverWhileThePeerHasAClientsEntry`, seen to fail without the fix.
