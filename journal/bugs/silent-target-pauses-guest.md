# A silent migration target left the guest paused

Found by a model tester of 0.4.0 (`silent_target_hangs_migrating_guest`). The migration was cancelled, and the guest stayed paused and listed as running.

**Cause.** QEMU sends the last pages under its global lock, so `migrate_cancel` is never executed.

**Fix.** Each machine has a third monitor. The source negotiates out-of-band commands there before it sends, and uses `yank` to resume. A monitor that stays silent for 10 s gives the condition `paused`.

**Test.** `QemuTransferControlTest` shows the abort, on a transfer that is slow and not in its last phase. Only the script reaches that phase.

**Cost.** One socket for each machine.

The connection cannot be made on demand, because the negotiation needs the lock too. So if the source's node also restarts in that phase, the guest stays paused until the target answers, and is listed as `paused`.
