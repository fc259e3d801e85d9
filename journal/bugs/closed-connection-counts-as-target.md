# A closed connection counted as a handover's target

- **Found by** a model tester of 0.4.0, with `tool_takes_handover_target`, `if_detached_fences_attached_source` and `hook_cancels_completed_migration`.
- **Symptom.** `nbdinfo` used up the admission. `--if-detached` took the source for the target on a shared node, and the hook cancelled a successful migration there.
- **Cause.** An admission outlasted its connection, and the CLI and the hook told the two sides apart by their nodes.
- **Fix.** The primary asks the gateways before it admits another connection or ends a handover, and removes the admissions whose connections have closed. It decides `--if-detached` by connection IDs while attaches wait. The hook cancels with that option too.
- **Cost.** Such a command takes up to 4 s while a node is silent. [During an upgrade](hook-failed-migrations-during-upgrade.md) the checks of 0.4.0 apply. A tool that stays connected still holds an admission, unless `--instance` excludes it.
- **Tests.** `HandoverTargetsTest`, and `ServerMoveIT` for the hook.
