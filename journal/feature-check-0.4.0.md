# Testing the features of 0.4.0 that no tester had run

A model that wrote none of these features read each one, and then ran it on a local cluster of 3 + 3 processes. Each group's disks, backups and points were compared with a byte-exact model.
Volumes of about 1 GiB gave checkpoints of 4 MiB, so the log was reclaimed all the time.

| Subject | Load | Faults | Result |
|---|---|---|---|
| Folds from the log, combined writes, pooled buffers | 12.6 GiB in 236,000 pipelined, overlapping writes; 60 resyncs, 61 points, 20 restores | 27 kills of a node or region, pauses and cuts | No difference |
| The same on ext4 loop devices | 12.1 GiB in 225,000 writes; 59 resyncs, 56 points, 33 restores | 19 losses of all unsynced data, 7 of a whole region | No difference |
| Encoded payloads and equal blocks | 4.2 GiB of edited and copied blocks; 24 resyncs, 23 failovers, 30 complete `group verify` | One node of each region at 120 Mb/s, with a flipped bit in one of them every 0.7 s, and 17 other faults | No difference. No metric shows how many payloads the followers decoded |
| `from` and `--remove-disks` | 183 disks from sources of up to 12 MiB, racing 96 takeovers; 60 resyncs, 59 restores | One node of each region at 80 Mb/s, and 13 other faults | No difference |
| `--quiesce` | 192 pairs of a point and a server, with slow and failing commands | Kills and pauses of hosts and primaries | Each quiesced point lay inside every server's freeze, and each freeze was thawed. The servers of a group had different hosts, so the test missed the bug that 60280a85 fixed |
| `report rpo`, `report rto` | A cut with unmirrored writes and no primary; a hook that prints a formula and HTML | | The breach began within 0.1 s of the expected time, and the text stayed text |
| Single sign-on | 30 tokens and requests, with a mock provider | Its outage, and a new key | [Three wrong answers](bugs/id-token-checks.md) |
| libvirt | Guests without an operating system, long names, 40 disks | `virsh destroy` and `suspend`, a killed and a paused daemon, a cleaned `/tmp` | [One hang](bugs/cleaned-link-hangs-libvirt-guest.md) |

Two earlier leads were real: [hooks after a move](bugs/moved-server-runs-no-hook.md), and [a copy's figures](bugs/backup-copy-omits-zeroed-ranges.md).

Not run: these loads under TLS or at full size, a hook after a live migration, and the console's reports and sign-on.
`report rpo` shows a group's present RPO, although it judges each period by the RPO of that time.
