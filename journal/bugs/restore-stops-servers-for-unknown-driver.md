# A restore stopped servers for an unknown driver

A model tester of 0.4.0 found it, with the script `restore_stops_servers_for_unknown_driver`. The dry run passed, and the server stayed `failed`.

**Cause.** Nothing checked the backup's servers.

**Fix.** `ServerCheck` is a precondition, also in the dry run of a backup that only the peer stores.

**Cost.** The operator must define the old driver, or restore as a new group.

**Tests.** `RestorePolicyTest.refusesABackupWhoseDriverNoNodeDefines`.
