# The RPO applies unless it is suspended

## Problem

Up to 0.3.0, enforcement was a logged mode that a primary had to enter and keep, and every state that its conditions did not list
ended it. Twelve entries in `bugs/` each closed one way out. Independent, model-run tests then found three more: a reused name, a
`strict` group under a paused group's name, and a wrong MTU that ended the bound in 4 of 21 runs. Directed simulator tests showed
another three on the same code:

- A second takeover before the old region had followed a handover counted as a split.
- A primary without a link took its followers' silence for agreement.
- A standby that held its lease, but whose answers did not arrive, counted as cut off.

## Decision

The bound is the default. `RpoSuspension` stores a reason, and the entry that logs a cause (a pause, a split, a clone, a standby's lost
snapshot) sets it. Only a cut and the end are entries of their own. An unforeseen state now holds writes, which is visible and
which `mirror pause` ends, where it used to lose the bound silently. `ProtectionRules` is a pure function with a table test.

## Options

| Question | Rejected | Why |
|---|---|---|
| Who logs a cause | The primary, in a second entry | A finished `mirror pause` could still show `held`, and each takeover of a storm costs one more commit |
| Evidence of a cut | Any two of three replicas | The third may have the link, and can take the role. The entry needs every in-sync replica anyway, so asking all costs no availability |
| | Followers' heartbeats only | Heartbeats pass where messages do not. Each replica now probes for the group's primary |
| Silence across a failover | A logged wall-clock time | A clock step would end the bound |
| | The peer reports since when it cannot commit | A one-way link or three dead replicas report nothing, so the sender needs its own measure anyway |
| A restarted replica | Starts at zero | Nodes that fail in turn would hold writes without end. It inherits the confirmed duration, which is not extrapolated, so a pause of the whole region adds nothing |

## Earlier releases

`enforcing: false` becomes the cause that the state shows, or else `upgrade`. A replica that replays an old `Create` starts bounded, while
one that had checkpointed it starts suspended. A replay flag on each creation would have covered only that difference. The first
primary instead logs its own value once (`confirmed`), which makes all replicas agree whatever they derived.

## Costs

- A cut is logged up to 1 s later, for the poll.
- A group that loses two standby replicas in a region with most nodes running is released after 55 s, where 0.3.0 guessed from the
  last report's replica list and took 20 s. That guess was the suspected cause of the MTU runs.
- `report` to `enforce` holds a group that is behind at once. It is none of the listed reasons.

The original MTU script is lost, so it remains an inference that one of these paths caused those four runs. The history checker now has the fault (`wrong_mtu`).
One audit with three such faults kept `BOUNDED_LAG`: 11,470 writes, 4,025 of 10,095 statuses `held`, and no `cut`. The same audit of the earlier code passed
too, so it does not reproduce those runs. One path remains by design: a standby group without a primary for 50 s counts as a cut, unless it has a quorum and is full.

## A full standby

A new group whose standby is full was suspected of being suspended as `cut`, because the standby would never commit its first entry. The guess was wrong: entries without blocks
need no space and no credit, and `RpoSuspensionTest` passed unchanged, also with no free byte. Reading found a related path. After a failover, the new term's first entry can
wait behind entries with blocks, for which a full follower withholds credit. That primary did not serve, so it answered no probe. It now answers from its lease while a member is full.
The test drops those batches, since no run brought a real store into that state. Answering from the lease in every case was rejected: a standby that can never commit would stop production.
