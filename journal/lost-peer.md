# Recovering when the survivor is lost

Two states had no way forward. A reseed waited for the peer before its seal, and after the seal had no snapshot to take over from.
A region at the fork could take over, but its flag then refused the restore of its own newer backup, and only a peer clears the flag.
Random faults never found either, because every fault in the simulator ended.

## Reseed

| Option | Result |
|---|---|
| Cancel the stand-down | Breaks the point of no return, and does not help after the seal |
| Seal after a timeout | A sender that is only cut off still reports a lag of 0, which is false once the backup is deleted |
| **A forced takeover seals, and recovers from the backup** | Chosen. The sender's claim stays true, and it also applies to stored groups that are standby in both regions |

The backup's layer becomes a snapshot with a new ID and epoch 0, so no peer can appear to hold it, and a replacement is seeded as
usual. A sender that returns needs a reseed, as it would have anyway.

## Resync

Recovering from the backup here too would save a command, but the operator has just chosen to discard those writes, and may have
entered them again elsewhere. The takeover serves the fork and names the backup. A flagged region may now restore in place unless the
peer answers and holds custody: the restore keeps the fork and backs up what it replaces, so the flag guarded no data.

## Wrong guesses

A replacement was expected to answer any standby's queries. It placed a group only for a peer that held custody or was sealing, so
a region at the fork never learned that its peer was empty, and could not create the name again. Two directed tests showed it.

The simulator first assumed that a replacement never holds custody. In one seed it was paired before the takeover, received the final
snapshot of a pending failover and took over, just as the old region took custody back: the documented split of an abandoned failover.
The scenario now lets that failover complete, fails back, and makes the same checks.
