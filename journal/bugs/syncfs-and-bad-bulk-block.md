# Two suspicions about failures that halt a node

**Found by** reading the code and the journal (rows S12 and S14).

**`syncfs`.** More than 128 files were synced with one `syncfs`, which reports the write errors of every program on the file system. It can also miss
an error of the node's own that another program's call has already seen. Each file is now synced by itself. That lengthens a checkpoint that archives
the logs of hundreds of groups. `FileVolumeTest.syncsEachOfManyFiles` shows it.

**A bad bulk block** cannot come from another node. The transport verifies the blocks of each chunk and bulk payload as it decodes them, and a mismatch
counts as a lost message. Decompression verifies its result, and an entry is verified when it is read from a file. So the halt in `BulkJob` is reached only
through a fault in the node's own memory, where it is the right answer.

**A peer's invalid value** that its record's constructor refuses closes that connection (`MessageFuzzTest`). A well-formed message that contradicts the protocol can
still throw in a handler and halt the node. No fault of the failure model produces one: frames have checksums, other releases are refused, and nodes are trusted.
Catching it would let a shard go on with half of a change applied. **The primary that ended for an unknown cause** left no log, and was not examined.

**Attempts to reproduce.** With a bit flipped in each bulk file of the standby's primary, a follower caught up and no node halted (`DamagedBulkFileTest`). Without the
check of an entry that is read from a file, that test halts in `BulkJob`. In the simulator, seven delta chunks with an invalid address, stripe or snapshot halted no node either.
