# Restarting ZooKeeper members whose disks may be old or empty

## Problem

ZooKeeper trusts a member's directory. In an experiment with three members, A and B committed while C was down; B's directory
was emptied or rolled back; B and C then elected a leader without the commit, and A later served a different tree.
`zookeeper.db.autocreate=false` closes only the empty case. A lost commit here can be an in-sync set, and so lead to lost
writes.

## Options

The first three were rejected from ZooKeeper 3.9.6's source, without being built.

| Option | Why not |
|---|---|
| Report zxid -1 until verified, and let only members with the newest history vote | After a crash of all nodes, one member alone may hold the newest history. It has no quorum. |
| Copy the newest member's files to the others before they start | A second state transfer beside ZooKeeper's own, from files that a running member may be changing. |
| Check the winner after `lookForLeader` returns | An established leader's vote pairs its new epoch with its old zxid, so a valid leader can look too old for ever. |
| Compare on the recovery port, then start an unmodified server | Built, as a mutation of the final code. If the newest member dies after it has reported, the two outdated ones elect each other: `refusesToElectOutdatedLeaderAfterNewestMemberHasReported` fails, and the other 8 tests pass. |
| **Compare, then refuse candidates older than the newest history** | Chosen. One override, `FastLeaderElection.getVoteTracker`. It depends on ZooKeeper's internals, so `EmbeddedMemberTest` must pass on any upgrade. |

## Details that the first idea missed

- A follower's last processed zxid lags what it has acknowledged, until it replays its log on losing its leader. Only
  members that are electing report a history.
- With five members it is not enough to discount one's own vote for an old candidate: two outdated members would count
  each other. All votes of members that are still electing are discounted.
- All members answering is not enough if most are empty, since a commit may have been on those alone. That waits for
  `region recover`.
- A forced recovery could reuse zxids that the excluded member holds for other transactions. It therefore jumps to the
  next multiple of 65,536 epochs, and a member of an earlier generation discards its database.
- A member that joins a running quorum always discards its database. This costs one snapshot transfer, and avoids
  ZooKeeper's log truncation, the suspected cause of the different trees.

## Cost

In the first run of 3 + 3 nodes, north-1's member served 1.2 s after the node's first log line, and the node was ready
after 2.1 s. After SIGKILL of all nodes it took 1.3 s and 1.8 s. Single runs.

Later entries cover [five members](restart-without-one-machine.md) and [power loss](power-loss.md).

## An interrupt during a snapshot

`FiveMemberRestartTest` once ended its JVM with exit code 10, which ZooKeeper uses for a failed snapshot. The run had no log. By reading,
`QuorumPeer.shutdown` interrupts the thread that may be saving one, and the directory's sync used an interruptible `FileChannel`.
`DurableSnapLogTest` reproduces that failure of `save`. The sync now uses an `AsynchronousFileChannel`, which ignores interrupts.
