# A removed node made every earlier point impossible to restore in place

- **Found by** a model tester of the unreleased fixes, with `retired_host_refuses_restore`.
- **Symptom.** The refusal asked for a correction of `hosts` in the group file, which cannot change a backup.
- **Cause.** The restore checked, and would have applied, the backup's `hosts`.
- **Fix.** A server whose node the region lacks gets its present host, or the default one (`RestoredHosts`). The restore's log entry carries these servers, and its result names the move.
- **Test.** `RestorePolicyTest.restoresAServerOfARemovedHostOnItsPresentHost`, which failed before the fix.

**Cost.** A new stored field at feature level 2. The prompt lists such a server as changed. A removed host of the other region had [a later fix](restore-revives-removed-standby-host.md).
