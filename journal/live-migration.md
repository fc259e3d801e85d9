# Live migration

## Problem

`virsh migrate --live` to another gateway reported success, and the guest then got I/O errors, in 6 of 6 runs. The target attaches while the source still writes,
so it looks exactly like an [abandoned connection](writer-sessions.md#late-writes). libvirt 9.0 cannot make QEMU reconnect.

## The handover

| Question | Options | Choice |
|---|---|---|
| Whose writes may the target follow? | Any; or only those of older connections | Only older ones. A client could leave the target for a newer connection, and the target's write would then be a late one. A newer connection's write therefore cancels the handover |
| Which connection is the target? | The newest on the node; or the first | The first. With the newest, a resent attach could admit a connection again after a newer one had written |
| How does it pass the fence? | A call that replaces its attachment; or a lookup by connection ID at the primary | The lookup, which needs no further round trip. The target counts as attached at the fence's entry |
| Both on one gateway? | Share the session; or give the target its own | Its own. A shared one forgets its connections' order once it is idle, so only log order could reject a late write |
| A declaration while one is pending? | Replace it; or refuse | Refuse once a target has attached. A guest that has migrated but not written is still a pending target, and replacing would fence it |

That last case is why `--complete` exists. The hook calls it when the source's domain stops. It cannot tell a source from a failed target, so it first tries to cancel
a handover to its own node. A hook that ran only after the next migration to a third node had attached completed that one early, and fenced its running source.
Comparing the hook's start with the declaration would need the hosts' clocks. Instead `--if-detached` completes only if no other connection could write, which harms nobody whenever it runs.

## Managed machines

| Option | Result |
|---|---|
| Let the target run once it has the memory, and fence at its first write | A cancellation could then resume the source while the target runs |
| Start the target paused, and resume only the machine that the log names | Chosen. It adds a commit and two polls to the pause |
| Complete on the target's report alone | QEMU resumes a source whose last send fails, so both hosts must report |
| Record the new host in the spec | The next `group apply` would move the server back, with a restart |
| Record it in the region's state | Chosen |
| Encrypt with the nodes' certificates | QEMU would accept any certificate of the authority, and a cluster without TLS has none |
| Encrypt with a key for each migration | Chosen |

A file beside the monitor's socket holds the declaration's log index, so that a restarted node resumes no machine on an older directive.

## Measurements

One run each, on a shared 32-core machine, with an emulated guest of 128 MiB that syncs an ext4 file about ten times a second. A pause is the gap between two of
its console lines, so it includes one ordinary interval.

| Case | Pause | I/O errors |
|---|---|---|
| Ten `virsh migrate --live` between two libvirt daemons, with the hook | 0.32 to 0.43 s | 0 |
| `virsh domjobabort` during one | Under 0.25 s | 0 |
| Ten `server migrate` | 0.40 to 0.81 s | 0 |
| The primary killed at the start of one | 2.1 s, and it completed | 0 |
| Each node killed and started in turn, under the managed guest | 2.2, 2.6 and, for its own host, 15 s | 0 |

The managed guest then failed over and back, with every order on its disk. For guests under libvirt, see [its driver](libvirt-driver.md).

## Tests

`HandoverSimulation` and `MigrationSimulation` passed 660 seeds each under node faults. The history checker reports `FENCED_HANDOVER`, and found no violation in a run with 144 handovers. The planted bugs are
`handover-fences-one-disk`, `replaced-handover-target-writes` and `migration-completes-before-transfer`.
