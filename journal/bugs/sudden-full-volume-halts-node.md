# A volume that suddenly had no space or no inodes halted its node

**Found by** reading the journal (row S12).

**How it showed.** Another program filled the volume. A log write met `ENOSPC` in the 100 ms before the node deleted its reserve file, and the node
halted. Without inodes the volume still showed free space, so the next new file halted the node, at each start too.

**Fix.** `FileVolume` retries a failed write, creation or rename for 5 s, but never a sync. The last 512 inodes count as little free space, so writers get
`ENOSPC` and rewrites wait. The reserve has 256 inodes as well.

**Rejected.** Retrying only `ENOSPC`: the JDK gives its error as localized text. Converting all inodes into bytes would shrink a volume that was formatted for large files.

**ZooKeeper.** Its log and its snapshots still halted the node in those 100 ms. It pads its log with a hole, so each new page needed space. `DurableSnapLog` now
allocates the padded file before each commit, and retries that and a snapshot in the same way. Retrying the log's own write was rejected: after a partial write, its
buffer would repeat bytes and corrupt the log. An earlier test failed one `write` whatever was allocated, which only such a retry could pass; `FullVolumeSnapLogTest`
replaces it with a full tmpfs. A model-run review then found that an append creates and pads the file before any commit. The first append of a file is now retried,
and each commit allocates 2 MiB beyond the padding while 16 MiB are free. Only transactions that outgrow the allocation can still fail in an append.

**Limit.** A failed sync must halt the node, because Linux drops the pages. A copy-on-write file system can refuse a write to allocated space, which halts it once too.

**Cost.** A disk that fails its writes halts its node 5 s later. Each data directory has 256 more files.

**Tests.** `ReserveFileTest` and `FullDiskIT`, on a tmpfs. They replace a simulator test, whose volume could not wait inside a write.
