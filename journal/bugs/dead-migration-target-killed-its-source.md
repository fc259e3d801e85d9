# A migration whose target had died killed the healthy source

Found by a model tester of 0.4.0 (`dead_target_kills_migration_source`). The source got SIGKILL, and `server migrate` exited with 0.

**Trigger.** Migrate a QEMU guest between the two nodes that are not the primary. When the target's `query-migrate` shows `completed`, send SIGSTOP to the primary, and 0.4 s later SIGKILL to the target's QEMU.

**Cause.** A host stopped polling its machine once the memory had arrived, so its report stayed true. The resumption of a dead machine then counted as a confirmed start.

**Fix.** Both hosts poll until the outcome is logged. Only an inspection after the resumption confirms the target.

**Tests.** `MigrationFaultTest.resumesSourceIfTargetExitsAfterItsReport` and `reportsCrashOfTargetThatExitsDuringTheCommit`.

**What remains.** A target that dies after the primary has read its last report still takes the guest's memory with it, and is reported as `crashed`. Keeping the source until the target has resumed
does not help: the completing entry fences the source's connections, and must precede the target's first instruction.
A further entry could give the disks back if the target provably never ran, but a target that dies a moment later loses the same memory. No acknowledged write is lost (`keepsTheMemoryOfAGuestWhoseTargetExitsDuringTheCommit`, expected to fail).

**Cost.** Both hosts poll their machines for longer.
