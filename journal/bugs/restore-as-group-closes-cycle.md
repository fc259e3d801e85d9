# A restore with `--as-group` could close a cycle of `start_after`

- **Found by** a model tester's reading, and reproduced through the API. A regression of the fix that keeps a backup's dependencies.
- **Trigger.** `web` starts after `app`, and `app` after `db`. Delete `db`, and restore a backup of `web` as `db`. A cycle blocks its groups, so `app` would not start after its next failover.
- **Cause.** Only `group apply` looked for cycles.
- **Fix.** The submission and its dry run follow the backup's list, and are refused if it leads to the new name. Dropping the entry would start servers without their dependency.
- **Limits.** A group that does not answer within 2 s ends its chain, so that no unrelated failure blocks a restore. With `--at`, the check takes the last point until that time, which after a split may not be the restored one.
- **Not changed.** A limited token's restore keeps a dependency on another team's group, as its apply may. It names no group that the token could not read in the backup.
- **Cost.** One listing of the group's backups, and one round of status requests for each level of the chain.
- **Test.** `RestoredDependenciesTest`.
