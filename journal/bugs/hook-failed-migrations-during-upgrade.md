# The libvirt hook failed migrations until both regions were upgraded

- **Found by** a model tester of the unreleased handover fixes, with `hook_blocks_migration_during_upgrade`.
- **Trigger.** Restart one node of a 0.4.0 cluster with 0.5.0, and use the new hook and command. (a) Call `migrate` for a domain whose export has an instance number. (b) For one without, call `migrate`, attach and close a target, call `stopped`, and call `migrate` again.
- **Symptom.** (a) `/instance_number: unknown key`. (b) The cancellation failed, so the second migration was refused.
- **Cause.** The hook always passed `--instance` and `--if-detached`, which need feature level 2.
- **Fix.** At level 1 the command checks `--complete --if-detached` itself, as 0.4.0 did, and exits with 2 for `--instance` and `--cancel --if-detached`. The hook then omits the option, which also suits the command of 0.4.0. At level 2 the primary decides `--if-detached` for a handover that was declared at level 1 too.
- **Cost.** One status request for these options. At level 1 two hosts on one node are [not told apart](closed-connection-counts-as-target.md), as in 0.4.0.
- **Tests.** `AttachmentHandoverCommandTest`. No test covers a handover that spans the change of level.
