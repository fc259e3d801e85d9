# Disk owners and server health

## Problem

Changing a server's `hosts` sent STOP to one host and RUN to the other in the same stage. Both instances attached as
`GROUP/DISK@EPOCH`, so the primary could not tell them apart, and 71 acknowledged records were overwritten with no fault
injected. The simulator missed it because it replaced the supervisor with a timer.

## Fencing

| Option | Why not, or why |
|---|---|
| Start only after the old host confirms the exit | A dead host blocks the move for ever, and a timeout brings the overwrite back for a frozen one |
| Raise the epoch at each move | Restarts the group's other servers, and changes who survives a split |
| Fence by the gateway's node | Misses a rename on one host, and a process that its host has lost track of |
| A generation that the primary numbers | A host with a wiped disk cannot know whether it has already used the number |
| **The host draws an instance ID, and the primary logs it as the owner of the disks** | Chosen. One log entry and one round trip per start; one map lookup per write of a server |

The wait for the old instance only saves its last flush, so a timer may end it. The owner's host is in the entry, because
a primary elected during a move otherwise does not know whom to wait for.

Instances of the previous release have no ID in their export name. Treating a bare `@EPOCH` as "the instance of a disk
without an owner" keeps them running through an upgrade and fences them at the first new start. It also fences an external
server whose disk is given to a managed one. Externally managed servers share that name, so they cannot be fenced from
each other. `bugs/instance-without-id-is-not-fenced.md` covers such an instance whose disk loses its driver.

`ServerMoveSimulation` runs the production supervisor with servers that append from memory. It finds both planted bugs
(`server-starts-without-owning-disks`, `earlier-instance-not-fenced`). Its first version found the second in only 3 of 100
seeds; it now waits for each spec change to be answered, and freezes hosts for longer.

## Results

A failed start could have been a `done` with a warning field, but every client that reads only `outcome` would then show
success. It is `failed` with its own reason, and is not logged: the request table keeps the custody change, and the
servers' state is added when the answer leaves. "The process exists" was too weak a test, because `setsid` exists even if
the program does not. A start now counts after 2 s, which each takeover of a managed group pays.

## Guests

`werror=report` would turn a short shortage of space into a permanent I/O error in the guest. The driver instead sends
`cont` at each poll: the host need not hold a replica, so repeating the write is the only exact test for space. A QMP
socket serves one client, so the driver has a second one and an operator's session cannot block it.

QEMU cannot replace the credentials of an open NBD node. A long-lived certificate would survive expiry but not a change of
CA. A Unix socket needs neither. An abstract socket has no path limit but also no permissions, so the socket is a file in
a private directory, bound through `/proc/self/fd` and reached by a relative path where the absolute one exceeds 107 bytes.
