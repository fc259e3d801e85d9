# Knowing which clients are attached

## Problem

A restore in place ends every NBD connection. A QEMU guest with `reconnect-delay` on plain `GROUP/DISK` then reconnected, and
wrote its cached file system state onto the restored disk. The runbook said to stop such servers first, but nothing showed
whether they had stopped.

## Options

| Option | Why not |
|---|---|
| The primary remembers the attaches that it grants | A new primary knows none, and an idle client sends it nothing |
| Log each attach and detach | A read-only attach would need a commit, which a full or degraded group cannot give, and a dead gateway's entries never end |
| Gateways report periodically | Steady work for 30,000 servers, and the list is always a period old |
| **Ask every gateway when the list is needed** | Chosen. There is no state to lose, and the restore and `attachment list` share it |

The price is that one silent node blocks every restore in place in its region until it returns, is removed, or `--force` is
given. That is also the right answer: its guests are waiting to reconnect.

## Races

- An attach that was granted but whose reply is in transit: the gateway lists a client from before it sends the request.
- An attach after its gateway has answered: the primary defers attaches during the check.
- An attach between the restore's proposal and its commit is granted from the committed state, so it would read the old
  content. It is deferred too.
- Managed servers can take their whole grace period to stop. The check runs before that, so that they are not stopped for a
  restore that is refused, and again after it.

`AttachedClientsTest` moves an attach across the restore in 200 steps, with and without a managed server.

Clients with `@EPOCH` cannot reconnect, but count all the same: the restore would take the disk from a running server.
A client that is disconnected during the check cannot be seen by any design, which is why servers use `@EPOCH`.
