# The audit trail

## Problem

Jobs and a group's history name an operator, but both are pruned, the name was whatever the client claimed, and a released
region's own demotion was in neither. The trail has to be complete across crashes, and must not delay a stand-down of
thousands of groups.

## Options

They were compared by reasoning; only the last was built.

| Option | Problem |
|---|---|
| A log file on each node | Lost with the node, and a query must reach every node. |
| The job controller records each result | Misses changes without a job, and a stand-down that completes after its controller has died. |
| The primary writes to ZooKeeper before it answers | One write for each group, and a seal would wait for a ZooKeeper election. |
| A collector polls every group's history | Its cost follows the number of groups, not of changes. |
| **An outbox in the group's state** | Chosen. It costs one more log entry for each change, off the change's path. |

Applying a log entry adds its `AuditedChange` to the group's state, so the change and its record commit together. The
primary submits it, each node writes what it has collected every 500 ms, and a `ConfirmAudit` entry empties the outbox.
`ZooKeeperAuditTrailTest` stores 10,800 events, three for each of 3,600 groups, in 11 or 12 znodes. The simulator checks
that the trail comes to hold each group's whole history, with submissions lost at crashes.

Delivery is at least once. Exactly once would need a cursor for each group in the same ZooKeeper transaction, which
brings back the write for each group. Events have stable IDs instead, and readers drop repeats.

## Requests

Requests are recorded by `RequestAuditor`, outside the routes, and before they run. Two things keep later work covered:
`Route` has no factory for a POST that does not choose between an audited change and a listed query, and `AuditedChange`
switches over `GroupCommand` without a default case.

## Retention

ZooKeeper holds everything in memory, so the limit is in bytes rather than days. A limit on the number of znodes would
not do: their sizes differ a hundredfold. Each znode's name holds its size, so one listing is enough to prune.
