# A base's files were trusted without a record of what they must hold

**Found by** an independent, model-run test of storage and replication (rows L13 and H3).

**How it showed.** With `N.base` and `N.checksums` both truncated, a replica served 2,048 blocks as zeroes. After a restart, a group of
240 MiB counted as 480 MiB for good, and its rebuild never started.

**Cause.** A read beyond a file's end yields zeroes, which pass for holes. The block count was only an upper bound: the first fold after a
restart subtracted nothing, and nothing recounted.

**Fix.** `Base` records the length of each checksum file, which the start, each read that finds a hole and each fold check. It also records a
lower bound on its blocks. `BaseCounter` recounts after each start, interrupted fold and scrub. Fewer blocks than that bound are damage;
otherwise the count becomes exact. Data of earlier releases gets both records from its first recount.

That left a hole punched in both files, which read as zeroes until the next recount. So an entry of 0 no longer proves a hole: the manifest has a
bitmap of the checksum pages in use, each hole in those pages has a marker (`HoleMarkers`), and a read that reaches a 0 there fails. Old data gets
its markers from its first recount. A disk that drops a synced write to both files still shows the previous version, as any rolled-back disk does.

**Failed attempt.** A page that already had its markers was not written again. After a kill they could be unsynced, and a power loss then looked like damage.

**Rejected.** A recount inside the fold would make writers wait for 2 GiB of reads per TiB. A count per page is uncertain while a fold runs. A list of
allocated extents has no bound on a fragmented disk.

**Cost.** A `stat` per read that ends in a hole. Each start reads 0.2% of the stored data in the background. The heap and each manifest hold 64 KiB per TiB. A fold
reads and writes one more page when it first uses that page.

**Test.** `BaseIntegrityTest`.
