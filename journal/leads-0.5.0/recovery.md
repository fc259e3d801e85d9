# Leads on ZooKeeper, placement, maintenance, the witness and the RPO

Model testers noted these, and a model developer examined them. "By reading" means that no test was run. Files are in `journal/bugs/`.

| Lead | Result |
|---|---|
| A new group with a `from:` disk and an empty one passes the RPO | Fixed: `new-group-from-backup-passes-rpo.md` |
| `region recover` with a list that lacks an added node | Open, and shown to have no fix: `region-recovery-skips-added-node.md`, `RecoveryTest` |
| A repeated `region recover` acts again | Fixed: `repeated-region-recovery-acts-again.md` |
| One node loses the witness during a cut, and holds its groups | Fixed: `node-without-witness-holds-groups.md` |
| A region whose disks all hang keeps its lease | Fixed, unless two storage nodes are idle and so do not notice: `hung-region-renews-lease.md` |
| All ZooKeeper members start from old media while an outdated replica runs | Fixed: `running-member-of-old-placement-overwrites-copies.md` |
| A read error discards ZooKeeper's database | At a start, fixed earlier: `brief-sync-error-discards-catalog.md`. During a recovery, fixed: `zookeeper-append-and-reload-errors.md` |
| A failed append to ZooKeeper's log is not fatal | Fixed: `zookeeper-append-and-reload-errors.md` |
| The witness stops for an unreadable record, a full disk or an invalid region name | Fixed: `witness-halts-on-disk-or-name.md` |
| `group recover --lost A,B` leaves A's kept copy | Fixed, in that it says so: `recovery-leaves-kept-copy-silently.md` |
| A repeated `witness reset` or `group recover` is replayed | Refuted by reading: only with the same request ID, which must act once. Each command has a new ID by default |
| A full standby with one failed or unlinked node logs `cut` | Refuted by test: `StrictPolicyTest.fullStandbyWhosePrimaryFailsOrLosesTheLinkIsNoCut` |
| A stand-down under `hold` holds a guest's flush until the guest is killed | True by reading, and not changed: an acknowledgement would break `SINGLE_WRITER`. The stop's grace period bounds it, and the kill is reported |
| A forward step of the wall clock inflates lag and age | True by reading, and not changed: `WriteTimes` takes the earlier of two clocks, so both figures stay upper bounds. It ends with the next delta |
| `protected` at an age above the RPO | Fixed earlier: `protected-status-exceeds-rpo.md` |
| Nodes are stopped in turn, one does not return, and its groups need `--accept-data-loss` | True by reading, and not changed: nothing is lost, and one disk cannot show that it is current. A stored mark of a clean stop would be on an old disk too. `region stop` avoids it |
| The audit trail can lack `region recover` | Fixed: `audit-trail-lacks-region-recovery.md` |
| A branch of a later epoch, a seal and a forced takeover give a lower epoch | Refuted by test: a branch's transfer starts only after the answer to the report of its epoch, so the lineage ascends. `PointLineageTest.ascendsBecauseASealAdoptsNoUnreportedEpoch` |
| A replayed takeover of 0.3.0 sets `isHoldSuspended` on only some replicas | By reading, it matters only under `hold`, which 0.3.0 lacks, and the next report of a following peer clears it on all. Not run |
| A forgotten group shares term 1 with an old log | Fixed earlier: `forgotten-group-loses-only-copy.md` |
| Two nodes each store a failover before the fence | Fixed earlier: `failover-before-fence-overwrites-newest-copy.md` |
| A hung disk starts no repair beside a maintenance, or takes its replica back | Fixed earlier: `hung-disk-blocks-second-copy.md`; by reading, such a node is not live for any rule. A merely failing disk can take its replica back |
| A drained node that has restarted is not used for a catch-up | True by reading, and not changed: a draining node receives no replica, and `node drain --cancel` allows it |
| A drain's target has a failing disk, or stops for a maintenance | The first is refuted by reading: such a target only ranks last. The second is fixed: `drain-waits-for-stopped-target-silently.md` |
| A `region stop` whose reply is lost acts again | Fixed earlier: `region-stop-acts-twice.md` |
| Replicas of forgotten groups are never reported | Fixed earlier: `forgotten-group-loses-only-copy.md` |
| Three emptied replicas count as two copies | Fixed earlier: `emptied-replicas-count-as-in-sync.md` |
| A wrong MTU on ZooKeeper's leader | Fixed earlier: `zookeeper-leader-with-wrong-mtu.md` |
| A slow link with a shallow queue or a policer counts as a cut | Not reproduced on real processes at 2 Mb/s, in one run each of 90 s: a queue of 256 KB with 3 and with 12 groups, and one of 16 KB with an MTU of 1,500. None logged a suspension, and the highest lag was 57.6 s. The last used only a fifth of the rate |
| All three standby replicas stall for 3 s, or all their disks are slow, and `cut` is logged | Refuted by test, `SlowStandbyTest`: the suspension of a stall ends by itself, also with syncs of 10 s, and syncs of 5 s begin none. With syncs of 15 s or more, all nodes repeatedly find their disks hung. That standby has no quorum, and is a cut by design until its disks recover |
| After an operator's takeover, losing the witness holds the other side | Fixed earlier: `witness-outage-holds-split-group.md` |
| After two takeovers by an operator, losing the witness holds the other side | Fixed: `witness-outage-after-second-takeover.md` |
| An automatic takeover of a group whose `from:` disk is incomplete | Fixed: `automatic-takeover-of-seeding-group.md` |
| An automatic takeover passes its limit after a suspended hold or a `witness reset` | Fixed: `takeover-after-suspended-hold-or-reset.md` |
| The same, when an isolated region writes while the standby's group is unavailable | True by reading, not run and not fixed. It is a suspected row of the known issues |
| A revocation outlasts its resync | Fixed earlier: `ended-revocation-blocks-takeover.md` |
| A `report` group keeps a hidden `cut` | Fixed earlier: `report-group-hides-cut.md` |
| A cut within 5 s of `region pair --witness` holds an idle `hold` group | Narrowed to one commit and round trip: `cut-after-witness-change-holds-idle-group.md` |
| A heal of one round trip leaves the standby armed | Refuted by reading: it stays armed only while the peer reports an age within the RPO |
| The witness's formats are not recorded | Fixed earlier: `StoredNamesTest` has them |
| The balancer on small volumes, racks, a deposed leader's job lists, a member's change of address | Not examined |
