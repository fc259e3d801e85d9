# Read errors of both manifests set a shard aside

- **Found by** a model tester, once on real processes.
- **Symptom.** Both manifests were unreadable for over 10 s at a start, on all replicas. Each node renamed the shard and opened an empty one, and `group recover` said that no copy remained.
- **Cause.** After its retries, a start treated a read error like a wrong checksum.
- **Fix.** If no manifest is intact and one gave a read error, the node fails to start, and names the directory. `status` then names it as a node to start.
- **Cost.** With bad sectors in both files, the node stays down until an operator renames that directory.
- **Test.** `ReadErrorTest.startFailsWhileBothManifestsAreUnreadable` failed before the fix. The fix has not been run on real processes.
