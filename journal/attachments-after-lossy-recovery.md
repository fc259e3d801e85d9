# Attachments after a recovery that loses entries

## Problem

A late write is rejected by comparing the log index of its attachment with that of another gateway's last write. That assumes
that the log never gets shorter. `group recover --accept-data-loss` can continue from an outdated replica, and then reuses indexes.

`LateWriteTest` reproduced it. One replica missed 100 writes, a client attached, and the other two disks were lost. After the
recovery a new client wrote at a lower index than the old attachment's, and the old attachment could still replace its session.

## Options

| Option | Result |
|---|---|
| Reject an attachment whose index is beyond the log's end | Holds only until the log has grown back |
| Compare (term, index) | Needs the term in the writer's state, and still lets a guest write on from a cache that holds lost writes |
| Reject attachments of any earlier term | Ends transparent failover |
| Raise the custody epoch | A recovery inside one region would decide which side of a split may survive |
| Store the recovery's term in the placement, and copy it into each attachment | Chosen |

The term is stored by the compare-and-set that performs the recovery, so no later primary can miss it. A write costs one more
comparison. The term is also part of the gateway's writer key, so that a fenced connection does not end a new one's session.

Such a recovery fences its old connections even if the surviving copy lacked nothing, because nothing can prove that.

## Clients that reconnect

The term fences connections, not clients. An external server reconnected to `GROUP/DISK@EPOCH`, got the new term, and wrote from a cache that held lost writes.

| Option | Result |
|---|---|
| End the held epochs, and let a takeover issue a new one | In a split, that takeover would choose the survivor |
| Refuse only epochs up to the recovered one | The lost entries can include a takeover, whose epoch is then issued again |
| Mark the listed clients as stale | Their entries can be among the lost ones, and `@EPOCH` leaves none |
| Refuse all unmanaged writers while the placement's recovery term is above the last one that an operator cleared | Chosen |

The chosen rule needs no log entry at the recovery, so no primary can serve a write before it applies. It costs one `attachment clear` after each such recovery,
on a standby too. The state of 0.3.0 has no cleared term, so an earlier recovery needs that command once after the upgrade.
`LateWriteTest` now expects the refusal, and clears it before the checks that it had.
