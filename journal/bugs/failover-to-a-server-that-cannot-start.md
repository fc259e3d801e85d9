# A failover stopped a server that its target could not start

`cpu` in place of `cpus` was applied to a running virtual machine with exit code 0, because parameters were parsed only at
a start. `failover --dry-run` passed, the failover stopped the machine, and the target refused to start it. A driver or host
that the target lacks had the same effect if the spec was applied during a cut, and so did a target host that was down.

Nodes now register their drivers' types, and `ServerCheck` runs the parsing that a start runs. Each region does so at an
apply, and a failover does so for the target's hosts, before its stop and after it.

| Option for the failover | Verdict |
|---|---|
| Rely on the apply | Misses a cut, an earlier release's spec, a restore, and a node whose configuration changed later |
| The standby checks the spec that it holds | That spec is up to a snapshot interval old. Refusing until it is current would break an apply that a failover follows at once |
| A query of its own | Needs its own resending, and its own route around a broken path between the primaries |
| The standby lists its hosts in each fresh custody answer | Chosen. The source checks its newest spec, also one applied during the stop. Routine reports do not grow |

Nothing checks a value against the host, such as more CPUs than the machine type allows. Only a start can show that.

## Disks of a virtual machine

Two names with the same first 20 characters had the same serial. Refusing them was the first idea, but a disk cannot be
renamed, so an imported image could then never get a driver. Hashing every long name would change the serials of existing
guests. So the first disk with a prefix keeps it, later ones get a hash, and an apply refuses to change an existing serial.

QEMU 7.2 with `q35` and one network card starts with 28 disks, and not with 29. Larger machines now have their disks behind
PCI bridges. Smaller ones keep their PCI addresses.
