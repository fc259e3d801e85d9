# Unaligned trims used up the reserve, and halted a node

**Found by** an independent, model-run test of storage.

**How it showed.** During a cut, a client filled its volumes and then sent 8 KiB trims from a partition at sector 63. Free space fell by 7 KiB per trim, to 0. A node
halted, could not restart, and the group lost its quorum.

**Cause.** The primary asked for space only for a request with data. But it stores the partly covered blocks at both ends of a zeroed range as data.

**Fix.** It asks for the space of those blocks too. A request that zeroes more whole blocks than it stores may use the quarter of the reserve that
[freeing deltas](full-standby-blocks-purge.md) use. Any other gets `ENOSPC`, and changes nothing.

**Rejected.** Rounding a trim inwards: trimmed ranges are promised to read as zero.

**Cost.** On a full volume, a short unaligned trim fails like a write. A longer one fails once that quarter is used.

**Failed attempt.** Letting every unaligned trim use that quarter. In the test's set-up it accepted 21 of 256 short trims in place of none, and then refused a trim of 2 MiB that succeeds today. So
it only postpones the error, and takes the space from the requests that free some. Zeroing in place is no option, because a snapshot or a backup can still need the old block.

**Open.** Zeroing was promised to go on without space. That needs a stored and mirrored form of a partly zeroed block, which every layer, run and delta lacks, and was not
attempted. `UnalignedTrimTest.acceptsShortTrimsOfWholeDisk` is expected to fail.

A second look, by reading only, found no cheaper way. The test's 512 trims change 4 MiB of blocks in part, the cut's snapshot needs all the old ones, and the reserve is 1 MiB, so no policy for the reserve can pass it.
Keeping the zeroed ranges in the group's state, and writing the blocks once there is space, needs no new layer format. But no snapshot could be taken until then, so a stand-down, a backup and the mirror would wait for space,
which a custody change must never do. Answering a `TRIM` with success and no effect is allowed by NBD, but breaks the promise that trimmed ranges read as zero. `ENOSPC` changes nothing, so it stays.

**Test.** `UnalignedTrimTest`.
