# The rebuilds of many groups in one shard do not end under writes (open)

Found by a model tester who attacked the fixes for 0.5.0, with `queued_rebuilds_never_end`: eight groups of 32 MiB, each written at 8 MiB/s, on volumes of 704 MiB, and an empty node behind 48 Mb/s.
None was in sync after 240 s and 57 images; in a second run, two were after 155 s. Spread over four shards, all ended in 130 s.

**Cause.** [The pacing of a rebuild](rebuild-never-ends.md) ends after 3 s without progress, so a copy that waits for its permit does not slow its writer. The shard's log is shared, so those writers also discard the log of the copy that runs.

**Not fixed.** Holding the queued groups' writes would stop them for the length of the whole queue. The pacing has to be shared by the shard. There is no test yet.
