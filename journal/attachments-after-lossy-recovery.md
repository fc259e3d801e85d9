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
