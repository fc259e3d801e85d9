# `server restart` restarts a possibly superseded server without a warning

Found by the model that wrote `SilentRegionMatrixTest`. It has no script.

**Cause.** The search for the server's region dropped a region that did not answer. With both answering, a group that is active in both needs `--region`.

**Fix.** If the silent region may have taken the group over, the command changes nothing and exits with 4. `--region` or `--to-host` chooses the side.
Every other command now at least warns of a region that it has left out.

**Test.** The rows of `server restart` in `SilentRegionMatrixTest`, which were written after the fix.

**Cost.** While the standby region is lost, a restart needs `--region`.
