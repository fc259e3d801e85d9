# The placement catalog and the controller's policy

## Cache

Every node needs all placements, in order, through connection loss. The plan was CuratorCache. Its source (5.9.0) showed
two problems: after a reconnection it lists a znode's children only if the child version changed, so a load that was
interrupted between a parent and its children stays incomplete once the retries are used up; and it cannot wait for a
client's own writes. `ZnodeCache` reloads everything on each connection, and uses a session's callback order as a barrier.

One list of 40,000 names of 63 characters is 2.7 MB, against ZooKeeper's 1 MiB reply limit, so groups are hashed into
64 parents. A test that created 40,000 such groups with three nodes watching, and then loaded them in a fourth, took
12.6 s in one JVM (one run). It now uses 20,000, which still exceeds the limit.

## Writes

| Write | Form | Reason |
|---|---|---|
| New groups | Transactions of 500 | A prototype measured batches of 100 and more at 3 to 20 times the pipelined rate. A conflict only means planning again. |
| Replication's proposals | One each, pipelined | One failed compare-and-set would fail a whole transaction, and conflicts are normal in a failover. |

Any node creates placements, not only the controller: creating a znode succeeds once, and a group can then be created
during an election. The expected cost was imbalance from concurrent creators on the standby side. With 4,000 groups on
4 + 4 nodes, every node of both regions had exactly 3,000 replicas and 1,000 primaries. That `group apply` took 6.2 s
(one run, load average about 55).

## Policy

`ReplicaPlanner` is a pure function of nodes and placements, run twice a second, with no durable state, so a new
controller simply continues. Load is replicas per byte of capacity, because the catalog does not know groups' sizes;
free space only vetoes targets and relieves full nodes. A region with a few very large groups will need their sizes;
`placement-by-bytes.md` has the rule that replaced this one.

Moves need a 10% gain because each change of primary aborts the group's running job attempts. The window of 16 copies
per node and round limits small groups to 32 a second and node: draining 3,000 empty replicas to three nodes took 37 s,
against the 31 s that the window allows. Large groups are limited by copying instead.

The controller was meant to change only `replicas`. It also replaces `homeNode` once that node is removed: otherwise a
takeover would wait for a host that no longer exists.
