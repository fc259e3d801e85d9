# A full standby refused the deletion that would have freed it

**Found by** an independent, model-run test of storage and replication (row H4).

**How it showed.** With the standby full, `group delete --purge` freed nothing in either region, for good.

**Cause.** A deletion travels as a delta of one zero extent. The sender sent nothing to a standby without space, and the receiver demanded space
for every chunk. The active side keeps its old snapshots until the standby acknowledges.

**Fix.** The sender sends a delta that has only zero extents, and skips a partly staged one with data, which the standby then drops. The receiver
asks for space only once a delta has data. Trims that share their delta with unmirrored data still wait for that data's space.

**Open.** A snapshot is atomic, so that data must be stored before the trim frees anything. Lending such deltas a part of the reserve was considered and
rejected: the sender cannot tell whether a trim frees blocks on the standby, so the ordinary discards of many groups would use up the loan, and leave rewrites less room.

**Test.** `FullStandbyTest`.
