# Stopping a region

## Problem

SIGTERM hands a node's groups over, so nodes that stop in turn leave two in-sync copies. The only way to keep three was SIGKILL on all machines within 2 s.

## Decision

`region stop` raises the version of one znode. A node that sees it proposes no further placement, and halts 5 s later. A start is a recovery
in any case, so the order adds no state to replication. The alternatives were reasoned about, not built.

| Alternative | Why not |
|---|---|
| A stored freeze of the in-sync sets, under which the operator stops each node | Something must end it. A forgotten freeze turns the next node failure into an outage |
| The client sends a request to every node | Its configuration need not list them all, and an interrupted client stops half of a region |
| Close the ZooKeeper client at the order | Other nodes would see the session end. Workers that use the client would halt the node with code 1, which systemd restarts |
| A wall-clock expiry of the order | Clocks need not agree. A node instead ignores the version that it found at its start, and any order after 10 s without ZooKeeper |

`LostMachineIT` restarts a stopped region without one of its five machines. The unit's `RestartPreventExitStatus` was not run under systemd.
