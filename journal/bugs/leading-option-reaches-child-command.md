# `custody --config FILE backup run ID -- COMMAND` passes the option to COMMAND

Found by the model that wrote `SilentRegionMatrixTest`, whose row for `backup run` failed with "no client configuration".

**Cause.** Options before the subcommand were moved to the end of the arguments, behind `--`.

**Fix.** They are moved to just before `--`.

**Test.** That row.

**Cost.** None.
