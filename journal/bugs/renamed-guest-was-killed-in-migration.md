# A guest that was renamed during its migration got SIGKILL

Found by a model tester of 0.4.0 (`renamed_guest_is_killed_in_migration`). It never got the ACPI button, and no event reported the kill.

**Trigger.** Start `server migrate`. Once the target's QEMU exists, apply a group file that renames the server.

**Cause.** The spec change removes the handover, and a host took a missing order for "this machine does not own the disks".

**Fix.** Each directive lists the host's instances that own a disk. Such a machine resumes, and is then stopped like any other. Letting the source resume whenever the order is missing would run
both machines if the migration had completed first.

**Test.** `MigrationFaultTest.signalsSourceWhoseHandoverIsRemovedOrReplaced`.

**Cost.** One field in the directive. A machine without disks is still killed, as is one whose primary or host runs 0.4.0.
