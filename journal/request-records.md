# Request records

## Problem

Jobs acted once for a request ID, and every other route had its own rule or none. Model testers of 0.4.0 showed that a repeated handover, restart, rebuild and
`region stop` acted again. By reading, so did a drain, a maintenance, `group recover`, an apply, a change of the witness, and a job's priority and cancellation.

## Decision

`Route.createChange` takes a `RepeatPolicy`, and `RequestAuditor`, which every change passes, enforces it through `RecordedRequest`. The record is written in the ZooKeeper
transaction that counts the change, so nothing acts without one. `RepeatedRequestsTest` fails for a route without a scenario.

| Option | Result |
|---|---|
| Make every route a job | It needs a job action and a log entry for each route, and changes the API |
| Always replay the first response | A repeated declaration would say `pending` about a cancelled handover. An apply's response can be megabytes and holds parameters, and a removal polls with one ID |
| Never store a response, and run a repeat unless a related change followed | A stop and a rebuild are not idempotent. Any later maintenance would keep a drain from being resumed |
| A table of server requests in each group | It needs feature level 2. The stored log index reuses a guard that 0.4.0 has |
| One policy for each kind of route | Chosen |

A node can fail between the effect and the record of its response. The repeat then runs only if no related change has begun, which suffices for an idempotent effect. A stop
also compares the order's version with that of its first attempt, and a rebuild's group knows the ID.

The records share 256 znodes of 16 each, which evict into a list of keys, so no task prunes them. A node of 0.4.0 never reads those znodes, and so they need no feature level.

## Cost and limits

- A change with a request ID takes up to four more ZooKeeper transactions.
- A program that uses one ID for every apply or pairing is refused once a related change lies between two identical requests.
- `region recover` has no quorum to read. Repeated after a second loss of the quorum, it acts again.
- Each region has its own records. The CLI [asks the other one](bugs/repeated-request-follows-failover.md), which does not help if that is lost.
- A request through a node of 0.4.0 is neither recorded nor recognized.
