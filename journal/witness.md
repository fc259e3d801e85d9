# The witness

## Problem

With `auto_takeover`, every cut that outlasts the period splits every group: a standby cannot tell it from a lost region. `rpo_policy: strict` looked like
fencing and is not, because its window opens at the first unmirrored write. An idle group acknowledged 94 writes while its peer was active.

## Who holds a lease

| Option | Cost | Verdict |
|---|---|---|
| Each group, at the witness | 4,000 renewals a second, and a witness whose state grows with the groups. A race per group scatters dependent groups | Not built |
| The controller, for its region | One more hop to every primary, and each election interrupts the lease | Not built |
| Each node, for its region | One request a second from each node, whatever the groups. A write reads one shared lease | Chosen |

A node that alone loses the witness gets no lease. Relaying through its neighbours would cover that, and was left out: it matters only during a cut of the link too.

## A revocation is a number

The first sketch kept a revoked region without leases until its peer gave the revocation up. But only each group's standby can give it up, in its own log,
so the witness would have had to wait for 4,000 groups. Instead the witness numbers its revocations and goes on granting leases, each with the region's last number.
A group may use a lease only if its standby has logged a waiver of that number. The waiver travels in the custody record that the regions exchange anyway.
The witness's settings have a version that travels with it, which prevents takeovers until both sides have logged a change, without another message.

A standby also needs a recent answer that no lease has followed the revocation. The model does not need that. Without it, a group with a long period would
take over on an old revocation from a region that has long been back at the witness. Its price: a `hold` group of such a region stays held until the link returns.

At first only a standby logged these terms. A region that had always been active then had none, and a cut just after a planned failover held the target's writes,
in 1 of 60 to 5 of 7 groups. An active region now logs them too, once its peer is a standby at its epoch.

## Leases from the standby

| Option | Verdict |
|---|---|
| Every custody answer is a lease | Behind a one-way link the queries keep arriving, so the standby would never take over. Not built |
| Periodic leases for all `hold` groups | Messages for idle groups. Not built |
| On demand, when a write finds less than two thirds of a lease | No message while the witness answers. Without it, an idle group's first write waits one round trip. Chosen |

## A witness that restarts

It cannot know that its disk is current, so every start learns the record from both regions. A witness without any disk would also be safe, if every start
invalidated all waivers; a restart during a cut would then hold every `hold` group until the link returned. The disk matters only after a reset.

Wrong guess: a region's write of the record seemed to need a compare-and-set on the witness's boot ID, against a paused node that stores a revocation late.
Removing that rule from the model gave no counterexample. A revocation is usable only once the boot that issued it has seen it stored, so it precedes any later boot. The rule was dropped.

The witness counts a region's silence only while it hears the other. Otherwise a witness that resumes from a pause, or whose own link heals, revokes whichever region reconnects second.

## Held writes at a stand-down

The hold for the RPO acknowledges its writes after the seal, because they are in the backup. Here that would acknowledge a write that was sent after the survivor's first, so they fail.

## Measurements

The figures are in docs/operating/witness.md. The model has 16 rules and up to 2.1 million states a search, and takes 17 s of CPU time.
216 seeds of each of `WitnessSimulationTest`'s two scenarios found no violation.

Of ten planted bugs, two were missed at first. The random faults rarely made the witness's own outage long enough, so a directed test catches that bug.
The test of a half-done removal cut the link before the standby had logged anything, and so could not fail.
