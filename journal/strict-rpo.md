# The strict RPO policy

## Problem

With two of the standby's three nodes down, writes passed the RPO although nothing was split. The active region cannot tell
that from a lost region, and by default the loss of the standby must not stop production. Some groups prefer to stop.

## First attempt

`strict` was the existing enforcement mode with no way to leave it but a pause. 200 seeds with cuts, full standbys and
crashes passed. Four of 14 directed cases failed:

- A group that became strict during a cut was not held, because enforcement starts only from `protected`.
- A release ended enforcement and so acknowledged the held writes, just before a takeover that lacked them.
- A takeover in the same region released nothing, and neither did the sight of the peer's takeover.

## Decision

The policy holds unless it is *suspended*, one logged flag. The entry of a takeover, of a pause or of an observed split sets
it, so no crash can separate the command from the suspension, and the start of enforcement clears it. Its absence in stored
state means not suspended. Enforcement must not start while a takeover is uncommitted, or it would clear that suspension on
the evidence of the old epoch.

The peer's takeover suspends the policy once it is seen. No delta can be sent during a split, so the writes would otherwise
wait for an operator's resync, and each of them survives that resync in a backup.

A drill copies its group's policy and has no standby, so it is exempt.

## Visibility

`write_restriction` is `held` whenever a write would wait, not only while one does: an idle group shows the state before a
server meets it. It is `paced` only once the throttle has delayed a write, because a light writer on a congested link has a
limit that it never reaches.
