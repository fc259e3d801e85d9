# A full standby refused the deletion that would have freed it

**Found by** an independent, model-run test of storage and replication (row H4).

**How it showed.** With the standby full, `group delete --purge` freed nothing in either region, for good.

**Cause.** A deletion travels as a delta of one zero extent. The sender sent nothing to a standby without space, and the receiver demanded space
for every chunk. The active side keeps its old snapshots until the standby acknowledges.

**Fix.** The sender sends a delta that has only zero extents, and skips a partly staged one with data, which the standby then drops. The receiver
asks for space only once a delta has data.

**A trim beside data.** A standby is usually full because data is waiting, so a trim nearly always shares its delta with some, and still freed nothing. A snapshot is
atomic, so that data must be stored first. The sender now counts in the background what the zero extents free in the standby's snapshot, and the staged data that the
delta replaces (`FreeingDeltas`). If that exceeds the rest of its data, and the rest fits in half of a quarter of the reserve, the standby stages it there.

**Concurrent trims.** An independent, model-run test then trimmed 16 groups at once. Each staged a part in the reserve, and none completed. A delta now needs a lock on its
replicas' nodes (`ReserveLock`), which is a reservation of a single byte. A refused group offers no room for a few seconds, so that its sender returns its link credit.
Admitting each chunk only while its delta's rest fits was rejected: the chunks in flight of three primaries can exceed a small volume's reserve.

**Rejected.** Sending the trim ahead of the data would give the standby a state that the disks never had. Admitting any delta with a zero extent to the reserve
would let ordinary discards use it up.

**Cost.** Where a backup on the standby keeps the trimmed blocks, the space is not returned, and rewrites have a quarter of the reserve instead of half. Such deltas run in turn, a few seconds each.
A delta with more data than that (512 MiB on a volume of 32 GiB or more) needs space, because the standby must hold both snapshots until it is complete.

**Still open.** `StandbyReserveTest.trimOfMirroredDataEndsTheShortageWhateverTheUnmirroredData` shows that limit, and is expected to fail. No order of transfer removes it.
A takeover needs a whole snapshot at every moment. Every snapshot that has the trim also has the data that was written before it, so the standby must store that data beside the old snapshot,
and the data can exceed the whole reserve. Using all of the reserve would raise the limit eightfold, and leave none for the rewrites that free the trimmed blocks.

**Tests.** `FullStandbyTest`, `StandbyReserveTest`, `ConcurrentTrimsTest`.
