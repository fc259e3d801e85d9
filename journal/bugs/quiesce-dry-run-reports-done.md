# A dry run accepts a freeze that cannot work

Found by a model tester of 0.4.0, with `quiesce_dry_run_reports_done`.

**Symptom.** The dry run passed for a driver without a `freeze_command`, and the command failed.

**Cause.** A dry run skipped the freeze together with its checks.

**Fix.** It makes the primary's checks, and asks each host with a `FreezeQuery`, which runs no command. The host is asked because it reloads its drivers' freeze commands while it runs.

**Test.** `QuiescenceDryRunTest` failed before the fix. `QuiescedPointTest.dryRunAsksHostsAndFreezesNothing` covers the hosts.

**Cost.** A new message, from feature level 2; until then the hosts' obstacles are not predicted. A silent host delays `backup create --quiesce` by another 8 s, because the command starts with a dry run.
