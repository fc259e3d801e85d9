# Automatic takeover

## Problem

With two regions and no witness, a standby cannot tell a lost peer from a cut link. Every automatic takeover during a cut
splits the group, so the feature is off by default, and a flapping link must not cause one takeover after another.

## Options

| Option | Why it was or was not chosen |
|---|---|
| The controller submits a job | Needs ZooKeeper at the worst moment, and one node's view of the link. Not built |
| The standby's primary decides | It already knows whether the peer's primary answers, and a takeover is one log entry. Chosen |
| Refuse a snapshot above some age | An idle group takes no snapshots, so the age says nothing about what is missing. Not built |
| Arm only while the peer reports `protected` | Covers a paused mirror, a resync, and a link that flaps faster than the mirror catches up. Chosen |

The armed state is logged. Kept in memory, it would be lost with a failover in the standby region during the cut, and the
group would then never take over.

The period doubles with each automatic takeover of the last day, up to 32 times. The count comes from the group's history,
so it needs no further state. Silence is counted from the start of a primary or the end of its own pause, so a restart
delays a takeover and never hastens one.
