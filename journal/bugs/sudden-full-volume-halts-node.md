# A volume that suddenly had no space or no inodes halted its node

**Found by** reading the journal (row S12).

**How it showed.** Another program filled the volume. A log write met `ENOSPC` in the 100 ms before the node deleted its reserve file, and the node
halted. Without inodes the volume still showed free space, so the next new file halted the node, at each start too.

**Fix.** `FileVolume` retries a failed write, creation or rename for 5 s, but never a sync. The last 512 inodes count as little free space, so writers get
`ENOSPC` and rewrites wait. The reserve has 256 inodes as well.

**Rejected.** Retrying only `ENOSPC`: the JDK gives its error as localized text. Converting all inodes into bytes would shrink a volume that was formatted for large files.

**Limit.** A sync, or a write of the embedded ZooKeeper, that meets `ENOSPC` in those 100 ms still halts the node once. Nothing is lost.
A failed sync must halt it. `IoErrorIT.keepsRunningAfterEnospcInZooKeeperLog` is expected to fail.

**Cost.** A disk that fails its writes halts its node 5 s later. Each data directory has 256 more files.

**Tests.** `ReserveFileTest` and `FullDiskIT`, on a tmpfs. They replace a simulator test, whose volume could not wait inside a write.
