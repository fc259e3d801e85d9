# Freezing servers for a recovery point

## Problem

A frozen guest that nobody thaws is an outage, and a point that is wrongly labelled as quiesced is a wrong answer. Either node can be killed or paused at any step.

## Options

| Who thaws after a failure | Result |
|---|---|
| The host's node, from a stored record after its restart | The guest stays frozen while the node is down or paused |
| The next primary, from a log entry | It needs the host's node too, and a quorum |
| **A script in a session of its own, with a timeout** | It needs neither node. Chosen |

The label must be known when the point is logged, because the point is mirrored at once. So the host's answer is a lease: the script holds the freeze for 10 s, and the
primary relies on 8 s from its sending. A confirmation after the thaw would be exact without a clock, but needs a second entry in both regions.

Our first design thawed at the end of the script's input, which is immediate when its node is killed. That breaks the lease, because the node may have answered just before.

A file lock orders two freezes of one server, also across a restart of the node. Without it, the late thaw of one could end the next.

A second reader found that a guest's freeze waits for held writes, and then completes after all ten attempts to thaw it. No freeze now starts while writes are held
or a migration is pending, and the thaw is repeated for a day. A migration that starts and ends within one freeze remains a documented limit.

Custody does not speak the guest agent's protocol. It would need another device in every machine, and `virsh` already has both commands. No real guest was frozen in a test.
