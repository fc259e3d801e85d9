# The libvirt driver

## Problem

A guest under libvirt got I/O errors whenever its gateway restarted, because libvirt 9.0 drops `<reconnect>`. Its XML also named an epoch, so every failover needed an edit.

## Reconnecting

| Option | Result |
|---|---|
| A relay for each guest, such as `qemu-storage-daemon` | libvirt would know the disks, but every request would pass one more process, whose death is again an I/O error. Not built |
| A wrapper as `<emulator>`, which edits libvirt's arguments | It depends on their private format. Not built |
| The disks as `qemu:commandline` arguments | Chosen. libvirt's own migration and block commands then do not apply |

## Control

Polling `virsh domstate` would start one process a second for each guest, and `virsh migrate` resumes the target itself, which the [handover](live-migration.md#managed-machines) forbids.
So the domain gets the `qemu` driver's private monitor, and libvirt only creates it. Stops, full volumes and migrations are the existing code.

QEMU is a child of libvirt's daemon, and cannot inherit the record that survives a wiped data directory. A `cat` holds that instead, and reads a FIFO that QEMU has open.

The first migration left a running guest that libvirt listed as `paused`. libvirt's start ends by setting that state, so the likely cause is a transfer of 128 MiB that finished before `virsh create --paused` returned.
The target now listens only after that command, and a later run listed it as `running`.

## A host's shutdown

`KillMode=process` lets servers outlive a restart of the node, and so left them without disks at a reboot. The node cannot tell the two apart, but a second unit that nothing
restarts is stopped only at a shutdown. Its command leaves a marker with the machine's boot ID, and the node does the stopping, so that it does not take the exits for crashes
and start the servers again. No running systemd was available: the test runs the command, and `systemd-analyze verify` checks the unit.

## Measurements

`mvn verify -Dit.test=LibvirtIT -Dcustody.longLibvirtTests=true`, one run on a shared 32-core machine, with an emulated guest of 128 MiB that syncs an ext4 file after each order.
A gap is the time between two of its console lines, so it includes one ordinary interval.

| Step | Longest gap |
|---|---|
| Ten migrations between two daemons | 0.46 to 0.81 s |
| A migration, with a kill of the primary; it completed | 2.5 s |
| A restart of each node in turn | 0.4, 0.6 and, for the guest's own, 7.6 s |

The guest then failed over and back. It had no I/O error, `e2fsck` was clean, and the file had every order of its three boots. An import with `virsh blockcopy` under the same load lost none either.
