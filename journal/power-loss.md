# Power loss on real machines

## Problem

SIGKILL keeps the page cache, so no test on one machine shows that a sync is missing. The simulator drops unsynced data,
but runs neither ZooKeeper nor a file system.

## Method

Seven virtual machines of 2 cores: 3 + 3 nodes started by hand as docs/reference/configuration.md describes, with data on 8 GiB of
ext4, a 40 ms round trip between the regions, and one client. A power loss kills the processes without closing their
connections, and drops unsynced file data. It does not tear a 4 KiB block or undo a rename that precedes any sync, so
missing directory syncs are covered only by the simulator. Traffic went through tunnels, which makes the times pessimistic.

Two workloads ran together for 330 s:

- `custody check record --seed 2 --groups 16`, which writes to 48 disks and takes over and resyncs at random.
- Four groups with random 128 KiB writes over 128 MiB each, to cause folds. After every lost connection their writer
  compared the whole range with what had been acknowledged.

The power was cut 11 times: on four single nodes (each north node and one south node, all of them primaries and followers
at once, the first also the controller at the start), on north five times, on south once, and on both regions together.
One cut of north fell within a 40 s link cut. At each of the seven region cuts, 5 to 13 groups were split and at least one
resync was requested or running.

## First run: a region did not return

ZooKeeper writes its initial `snapshot.0` without a sync. After a power loss it was empty, ZooKeeper refused the log behind
it, and the node set the database aside. A single member then copied the leader's, so this looked harmless. When south
lost power, two members had no database and the region waited for `region recover`. It needs a power loss before the
kernel writes that file back, so only a young region or member is exposed. `DurableSnapLog` now syncs every snapshot, and
the directory, which ZooKeeper never does. The later runs cut each region within a minute of its first start.

## Second run: the client hung

No write was lost, but the checker reported 25 requests without a reply for 3 minutes. The guess was that their server had
lost power after receiving them, which leaves the client nothing to retransmit and so no reset. The test client got TCP
keepalive, which would not hide a server that hangs, and the same schedule then had no such request. Real NBD clients need
keepalive or a timeout for the same reason.

## Third run

| Measured, one run | |
|---|---|
| Acknowledged writes checked | 244,668 by the checker, and 7,009 of 128 KiB |
| Reads and backups checked | 167,534 and 326 |
| Lost writes, or violations of any other promise | 0 |
| Write stall when one node lost power | 2.1 to 3.6 s |
| Write stall when the region did, including 2 to 5 s without power | 8.7 to 17.6 s |
| Process start to ready, 28 restarts | 3.2 to 5.8 s, and once 14.1 s |

The stalls are those of the four large groups. The slow restart caused the longest one. That member spent 10 s between
seeing its peers and following the new ZooKeeper leader; the cause was not found.

## The method can fail

With the sync removed from `SegmentWriter.writeAndSync`, one cut of north gave 5 violations of `NO_LOST_WRITE`, 2 of
`EXACT_BACKUP` and 27 of other promises. Two of the four large groups returned wrong data, and the other two did not recover.
