# `backup restore --as-group` dropped `start_after`

Found by a model tester of 0.4.0 (`restore_as_group_drops_start_after`). The recovered group started without its dependency, then and after every later failover.

**Trigger.** Delete `web`, which has `start_after: [db]`. Release `db`, and run `backup restore ID --as-group web --start-servers`.

**Cause.** `CloneSource` gave dependencies only to drills.

**Fix.** Any other clone keeps those of the backup's spec, except its own name.

**Test.** `OrderedRecoveryTest.restoresADeletedGroupWithItsDependencies`.

**Adapted script.** The restore now waits for its blocked server and exits nonzero, as a restore in place does. The script's restore got `--timeout 10s`, and its exit code is no longer checked.

**Cost.** A restored group's servers wait for its dependencies.
