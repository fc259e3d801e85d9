# Restarting a region without one machine

## Problem

After a region-wide power loss, one missing machine kept the region down until `region recover` and `group recover` had run,
and `status` said only that a node "is starting". ZooKeeper and each group waited for all their members. That tolerates two
old disks in a group, which was never promised, at the price of an outage after a common fault.

## Rules

| | Holders of a commit | Reports needed | Holders among them |
|---|---|---|---|
| Group | Every in-sync member | 2 complete and undamaged copies | 2 |
| Ensemble of five | 3 | 4 | 2 |
| Ensemble of three | 2 | 3 | 2 |

One of the two holders may have an old disk. Two reports of three ZooKeeper members include only one holder, so that ensemble
still waits, and five members became the default where five nodes exist.

A group waits 3 s for its last member, as a new group already did. Within that time two old disks are still outvoted. The
ensemble has no such delay: machines boot minutes apart, so a few seconds would seldom add the fifth report.

## Model

`winComparison` may now leave out any one member, and no longer requires that member's boot to have ended, because a
primary that is only cut off looks the same as a lost one. The four exhaustive searches found no violation in 3.1 to 6.3
million states. Comparing a single copy gives a counterexample.

The model had a rule `COMPARE_ALL_MEMBERS` with a counterexample, which suggested that all reports were necessary. That
was a wrong reading: removing the rule also allowed one report from a set of two.

## What the model does not show

These were found by reading.

- An accepted loss of data marks every remaining replica complete, empty ones too. Two empty replicas would have gone on
  without the only real copy. A copy now counts towards the two only if its log has an entry from after that recovery.
- The old primary can now be running during a comparison, and could replace the winner's copy with an image while the
  winner's proposal is pending. The winner ignores older terms until it learns the outcome.
- A member that reported the highest log and then failed stayed the winner for ever. Its report is now dropped.
- The first draft stored only the reporters as the new in-sync set. A winner that then finds its copy damaged needs two other
  members to give way to, so the absent member stays in the set until the primary removes it in the usual way.

## Guards

The ensemble's members are still fixed. `deployment generate` used to write a changed list, with which old and new members
ignore each other; it now compares with the files that it wrote before. `node remove` of a member printed one clause about a
replacement; it now needs `--force` when one more failure would end the quorum.

## The wait for the third copy

The first version waited 3 s, and a local region of five nodes served again after 16 s. It also needed the 30 s stall of the fault test
`highestLogWinsOverTwoRolledBackDisks` cut to 4 s, which its second reader refused: 0.1.0 kept the acknowledged writes in that case,
and machines that regain power together rarely boot within 3 s of each other. The test is restored, and the wait is 40 s.
**That misses the target of serving within 30 s.** No wait meets both, since two old disks and an absent third look exactly like two
current disks and a destroyed third. Two old disks are outside the failure model, and still go undetected if the third is later than that.
