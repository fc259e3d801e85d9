# Reporting a region without a quorum, and stalled groups

Liveness came from ZooKeeper's ephemeral nodes. Without a quorum none expires, so the survivor of three nodes showed all as
up. `node remove` of a member also removed the only sign that the ensemble had no failure to spare.

| Option | Verdict |
|---|---|
| Answer 503 without a quorum | Hides the groups that still work, when the operator needs them most |
| Store the members' health in ZooKeeper | Unavailable in the case that matters |
| **Ask each member's recovery port, and mark cached answers with their age** | Chosen. A frozen member delays a status by that port's 1 s timeout |

The quorum is judged by the node's own session, not by the probes, which can time out on a loaded machine.

Stalls are sampled on the primary's existing tick and at each status, so the write path reads no clock for them. In a storm most
transfers wait minutes for link credit, which is no stall. That wait only suspends the count: a standby that cannot commit makes
the sender restart its delta, and a reset at each restart would hide the stall.

Drills and deleted groups keep a label in `custody_groups`. Dropping them would make the released rule that subtracts it from
`custody_region_groups` fire for good, because a placement does not say whether its group is deleted.
