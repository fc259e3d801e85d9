# Server supervision

## Problem

Servers must outlive a SIGKILL of the node, and a restarted node must adopt them with no duplicate and no orphan. A
group's servers can be on several hosts, none of which need be its primary, and a stand-down must end even if a host or
a driver never answers. This entry records reasoning; no option here was chosen by a benchmark.

## Finding a process again

| Option | Why not, or why |
|---|---|
| A pid file written after the start | A crash between the start and the write leaves an orphan, and then a duplicate |
| `ProcessHandle.info().startInstant()` as the identity | It is derived from the wall clock, and `isAlive` is true for a zombie, which stays forever in a container with no reaper |
| Only an ID in the environment, found in `/proc/*/environ` | A server that sets its process title overwrites that memory |
| **A record before the start, with an ID that is also in the environment; then the pid, start ticks and machine boot ID** | Chosen. The environment matters only between the two writes, and for children that outlive their leader |

The records are not synced: the crash that could lose one also ends its process.

A first guess was that a zombie leader means the process has ended. A JVM's main thread can be a zombie while its other
threads still hold sockets and files, so a process now counts as alive until its last thread has gone.

## After the data directory is wiped

The records were the only way to find a server, so a node that came back with an empty or old directory started a second
process for each.

| Option | Why not, or why |
|---|---|
| Records in `/run` | State outside `data_directory`, with its own permissions, and a clean-up that can remove it too |
| The whole record in the environment | Lost by the same servers that set their process title |
| A supervising parent process per server | Doubles the process count, and its death orphans the server |
| **The server inherits its record as an open descriptor** | Chosen. `/proc/PID/fd/9` opens a deleted file. It fails only if every process of the server closes descriptors that it did not open |

The second write of a record now overwrites the file instead of renaming over it, so that the inherited one has the pid.

## Who times out a stop

The first design had the primary wait `stop_grace` for each boot-order stage. But drivers are defined per node, so the
primary does not know the host's grace. Worse, one unkillable process would have marked its whole host as timed out, and
the later stages on that host would no longer have been waited for. Now the host times out its own driver and reports
`settled`, and the primary times out only a host's silence, once per plan.

## Directives state everything

Start and stop commands would need acknowledgements, ordering and a durable queue on the host. Instead a directive lists
the action for every server of the group on that host, with a version, and the report lists what runs. Both are safe to
lose or repeat. The cost is one directive per group and host every 5 s, which also covers a host that restarted. A host
stores the version only in the record of a process that it starts: that is enough to keep a stale primary from stopping
a newer primary's server after a host restart, and a stale start is fenced by its epoch.

A new primary knows only the hosts in the current spec. A host whose servers nobody has asked about for 30 s therefore
reports them to every node.

## The order server's failed write

After a failed NBD write, reading the disk to find the next free record is wrong: the failed write can still take effect
later, over an order acknowledged in the meantime. The server rewrites the same record at the same index before it takes
another order, so a late duplicate changes nothing.
