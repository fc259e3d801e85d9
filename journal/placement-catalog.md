# The placement catalog and the controller's policy

## Cache

Every node needs all placements, in order, through connection loss. The plan was CuratorCache. Its source (5.9.0) showed
two problems: after a reconnection it lists a znode's children only if the child version changed, so a load that was
interrupted between a parent and its children stays incomplete once the retries are used up; and it cannot wait for a
client's own writes. `ZnodeCache` reloads everything on each connection, and uses a session's callback order as a barrier.

One list of 40,000 names of 63 characters is 2.7 MB, against ZooKeeper's 1 MiB reply limit, so groups are hashed into
64 parents. A test that created 40,000 such groups with three nodes watching, and then loaded them in a fourth, took
12.6 s in one JVM (one run). It now uses 20,000, which still exceeds the limit.

## Reloading after an election

An election disconnects every client, and each read every placement with a request of its own. `ZnodeReader` reads up to 256 in one, and also batches the
reads that watch events cause while one is in flight.

Measured with 10,000 znodes of 350 bytes, and 160 clients and 3 members in one JVM, without TLS, at a load average of about 20. The leader was closed three
times in a row, first with the old build and then with the new one.

| | One read a request | Batches |
|---|---|---|
| The last client has reconnected, s | 2.1, 1.5, 1.7 | 3.0, 1.5, 1.5 |
| All caches are current, s; the target is 3 | 15.3, 18.9, 16.0 | 3.5, 2.2, 2.0 |
| CPU time of clients and members, s | 153, 140, 154 | 14, 13, 12 |

Every placement is still read, which is a calculated 700 MB in all, but that takes 0.5 to 0.7 s. The plan had been to read only the changed ones. None of these was built:

| Option | Why not |
|---|---|
| A one-time watch on each placement, which ZooKeeper fires after a reconnection | The members would hold 1.6 million watches, and register them again at each election |
| Each write also raises one of 1,024 marks | A writer that forgets its mark leaves caches outdated without an error. It could save at most those 0.7 s |
| Ask the embedded member for the paths above a zxid | It needs more of ZooKeeper's internal classes, and an order between two connections |

## `group apply` on many nodes

Applying 4,000 groups took 67 s on 32 + 32 machines with 4 vCPUs, against a target of 20 s. That was **not reproduced**, and has not been measured again on such
machines. These are single runs with 30,000 disks, on one machine with 32 cores, new JVMs, no TLS, and a load average of 90 to 220:

| Nodes | Apply, s | Until all are protected, s | CPU during the apply: all nodes; the busiest, s |
|---|---|---|---|
| 3 + 3 | 8.5 | 12.8 | 73; 19 |
| 12 + 12, one read a request | 18.7 | 29.8 | 276; 17 |
| 12 + 12 | 15.7 | 27.1 | 232; 15 |

The guess was that ZooKeeper dominates, since every node reads every write. Its threads took about a tenth of the CPU. What grows with the nodes is compilation
(28 to 85 s) and the shards' time (29 to 100 s), probably because each JVM runs the same code cold. The busiest node's CPU does not grow, and reading found no
serial round trip for each group. TLS handshakes, slow syncs and those machines' tunnels remain as suspects.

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
