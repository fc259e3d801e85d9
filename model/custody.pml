/*
 * One group in two regions: custody, mirroring and peer branches, as described in docs/concepts/custody.md.
 * model/check runs it, and README.md in this directory lists its abstractions.
 *
 * Each rule is a RULE(name) term. -DREMOVED_RULE=name turns that one off, which must produce a counterexample.
 */

#define EPOCH_PARITY 1
#define YIELD_TO_HIGHER_EPOCH 2
#define CONDITION_ON_CHECKED_EPOCH 3
#define BACKUP_INCLUDES_HEAD 4
#define STANDBY_REFUSES_OLDER_EPOCH 5
#define BRANCH_LEAVES_DISKS 6
#define BRANCH_IS_NO_FORK 7
#define BRANCH_IS_NO_HANDOVER 8
#define MATCH_BRANCH_BASE 9
#define BRANCH_REFUSES_OLDER_DELTA 10
#define RETAIN_FORK 11
#define RETAIN_UNACKNOWLEDGED 12
#define ADOPT_ONLY_LISTED 13
#define ADOPT_ONLY_LATER_DESCENDANT 14
#define ADOPT_ONLY_CHECKED_EPOCH 15
#define CONTINUE_ONLY_ADOPTED_STAGING 16
#define SEALED_DELTA_KEEPS_EPOCH 17
#define COPY_INCLUDES_LAST_INCREMENT 18
#define CLOSE_ONLY_COPIED_BRANCH 19
#define DISCARD_ON_FRESH_ANSWER 20
#define KEEP_FORGOTTEN_BRANCH 21
#define STANDBY_REFUSES_OLDER_DELTA 22

#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define RULE(name) (REMOVED_RULE != name)

/*
 * model/check supplies the bounds MAX_WRITES, MAX_SNAPSHOTS (at most 6), MAX_TAKEOVERS and MAX_DELAYED_MESSAGES, and
 * FEATURES, a sum of the following.
 */
#define RELEASE 1
#define RESTORE 2
#define LOSS 4      /* a region is lost, or restored from old media */
#define DISCARD 8
#define COPY 16
#define STAGING 32  /* a delta can stop between its chunks */
#define ENABLED(feature) (((FEATURES) & (feature)) != 0)

#define STANDBY 0
#define ACTIVE 1
#define RELEASED 2
#define LOST 3

/* Snapshot IDs rise with time from 1, and 0 means none. A set of snapshots, and the writes that a disk holds, are bit sets. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define NEWEST(set) ((set) > 127 -> 7 : ((set) > 63 -> 6 : ((set) > 31 -> 5 : ((set) > 15 -> 4 : \
    ((set) > 7 -> 3 : ((set) > 3 -> 2 : ((set) > 1 -> 1 : 0)))))))
#define ONLY_OLDEST(set) ((set) & -(set))
#define SINCE(set, index) ((set) & ~(BIT(index) - 1))

/* What a region tells its peer. The epoch of an absent record is 0. */
typedef Record { byte state; byte epoch; byte snapshots; byte branch }

/* The target of a backup's copy is 0, and so is the base of an absent delta. */
typedef Delta { byte epoch; byte base; byte target; byte targetContent }

/* A stand-down from its check to its seal. peerEpoch is 0 while there is none. */
typedef Demotion { byte peerEpoch; byte fork; byte listedSnapshots; bit isCommitted; bit adoptsBranch }

typedef Region {
    byte state;
    byte epoch = 1;
    byte snapshots = BIT(1);   /* retained on the live history */
    byte disks;
    byte backups;              /* the writes in any of its backups */
    Record peer;               /* the last one logged */
    Demotion demotion;

    byte branchFork;
    byte branch;               /* the newest complete snapshot of the peer branch; branchFork while that is empty */
    byte highestBranch;        /* outlives the branch, until the disks leave the fork */
    byte stagedBase;
    byte stagedTarget;

    byte sealedSnapshots;      /* pinned until the second copy of the last backup is complete */
    byte sealedEpoch;
    byte sealedContent;

    Record delayedRecord;      /* messages on their way to this region */
    Delta delayedDelta
}

Region regions[2];
byte contents[MAX_SNAPSHOTS + 2];
byte parents[MAX_SNAPSHOTS + 2];

/* The acknowledged writes, except those of which a fault has destroyed every copy. */
byte requiredWrites;
byte lastSnapshot = 1;
byte writeCount, takeoverCount, delayedCount;
bit restoreUsed, lossUsed;

hidden Record record;
hidden Delta delta;
hidden byte snapshotId, result;

#define LOCAL regions[side]
#define PEER regions[1 - side]
#define HOLDS_CUSTODY(region) (region.state == ACTIVE || region.state == RELEASED)
#define STORED_WRITES(region) (region.disks | region.backups | contents[region.branch])
#define IS_CONNECTED (regions[0].state != LOST && regions[1].state != LOST)

#define setRecord(destination, newState, newEpoch, newSnapshots, newBranch) \
    destination.state = newState; destination.epoch = newEpoch; \
    destination.snapshots = newSnapshots; destination.branch = newBranch

#define copyRecord(destination, source) setRecord(destination, source.state, source.epoch, source.snapshots, source.branch)

#define setDelta(destination, newEpoch, newBase, newTarget, newContent) \
    destination.epoch = newEpoch; destination.base = newBase; \
    destination.target = newTarget; destination.targetContent = newContent

#define copyDelta(destination, source) setDelta(destination, source.epoch, source.base, source.target, source.targetContent)

inline clearDemotion() {
    LOCAL.demotion.peerEpoch = 0;
    LOCAL.demotion.fork = 0;
    LOCAL.demotion.listedSnapshots = 0;
    LOCAL.demotion.adoptsBranch = 0;
    LOCAL.demotion.isCommitted = 0
}

inline clearStaging() { LOCAL.stagedBase = 0; LOCAL.stagedTarget = 0 }

/* A standby's staged delta belongs to its disks. */
inline closeBranch() {
    LOCAL.branch = 0;
    LOCAL.branchFork = 0;
    if :: LOCAL.state != STANDBY -> clearStaging() :: else fi;
    LOCAL.demotion.adoptsBranch = 0
}

inline takeSnapshot() {
    lastSnapshot++;
    contents[lastSnapshot] = LOCAL.disks;
    parents[lastSnapshot] = NEWEST(LOCAL.snapshots);
    LOCAL.snapshots = LOCAL.snapshots | BIT(lastSnapshot)
}

inline raiseEpoch() {
    LOCAL.epoch = (LOCAL.epoch > LOCAL.peer.epoch -> LOCAL.epoch : LOCAL.peer.epoch) + 1;
    if :: LOCAL.epoch % 2 == side && RULE(EPOCH_PARITY) -> LOCAL.epoch++ :: else fi;
    if :: RULE(CONDITION_ON_CHECKED_EPOCH) -> clearDemotion() :: else fi;
    if :: LOCAL.state == STANDBY -> clearStaging() :: else fi;
    LOCAL.state = ACTIVE
}

inline becomeStandby(newEpoch, newSnapshot) {
    LOCAL.state = STANDBY;
    LOCAL.epoch = newEpoch;
    LOCAL.snapshots = BIT(newSnapshot);
    LOCAL.disks = contents[newSnapshot];
    clearDemotion()
}

/* Logs `record`, which may acknowledge a snapshot or complete a handover. */
inline observeRecord() {
    copyRecord(LOCAL.peer, record);
    snapshotId = NEWEST(LOCAL.snapshots);
    if
    :: record.state == STANDBY ->
        snapshotId = NEWEST(record.snapshots);
        if :: HAS(LOCAL.snapshots, snapshotId) -> LOCAL.snapshots = SINCE(LOCAL.snapshots, snapshotId) :: else fi
    :: LOCAL.state == RELEASED && !LOCAL.demotion.isCommitted && record.state != STANDBY && record.epoch > LOCAL.epoch &&
            (HAS(record.snapshots, snapshotId) || (record.branch == snapshotId && !RULE(BRANCH_IS_NO_HANDOVER))) ->
        clearStaging();
        becomeStandby(record.epoch, snapshotId)
    :: else ->
        if
        :: HAS(LOCAL.snapshots, record.branch) && !LOCAL.demotion.isCommitted ->
            LOCAL.snapshots = SINCE(LOCAL.snapshots, (RULE(RETAIN_UNACKNOWLEDGED) -> record.branch : snapshotId)) |
                BIT(record.branch) |
                (RULE(RETAIN_FORK) -> (LOCAL.snapshots & record.snapshots) | ONLY_OLDEST(LOCAL.snapshots) : 0)
        :: else
        fi
    fi
}

/* An older record is ignored from here on. */
inline observeCurrentRecord() {
    setRecord(LOCAL.delayedRecord, 0, 0, 0, 0);
    copyRecord(record, PEER);
    observeRecord()
}

/* The changes in `delta`, and in the chunks staged for its target, must turn localBase into the sender's content. */
inline checkDeltaResult(localBase) {
    result = contents[localBase] ^ contents[delta.base] ^ delta.targetContent;
    assert(result == delta.targetContent);
    assert(delta.target == 0 || LOCAL.stagedTarget != delta.target || contents[LOCAL.stagedBase] == contents[delta.base])
}

inline completeBranchDelta() {
    checkDeltaResult(LOCAL.branch);
    clearStaging();
    LOCAL.branch = delta.target;
    LOCAL.highestBranch = delta.target;
    if :: !RULE(BRANCH_LEAVES_DISKS) -> LOCAL.disks = result :: else fi
}

/* The receiver's state selects the target of `delta`. With isPartial, its last chunk does not arrive. */
inline receiveDelta(isPartial) {
    if
    :: delta.target == 0 && (delta.base == LOCAL.branch || HAS(LOCAL.snapshots, delta.base)) ->
        result = (RULE(COPY_INCLUDES_LAST_INCREMENT) -> delta.targetContent : contents[delta.base]);
        LOCAL.backups = LOCAL.backups | result;
        assert(result == delta.targetContent);
        if :: delta.base == LOCAL.branch || !RULE(CLOSE_ONLY_COPIED_BRANCH) -> closeBranch() :: else fi
    :: delta.target != 0 && LOCAL.state == STANDBY && HAS(LOCAL.snapshots, delta.base) &&
            (delta.epoch >= LOCAL.epoch || !RULE(STANDBY_REFUSES_OLDER_EPOCH)) &&
            (delta.target >= LOCAL.highestBranch || !RULE(STANDBY_REFUSES_OLDER_DELTA)) ->
        if
        :: isPartial -> LOCAL.stagedBase = delta.base; LOCAL.stagedTarget = delta.target
        :: else -> checkDeltaResult(delta.base); clearStaging(); LOCAL.highestBranch = 0; becomeStandby(delta.epoch, delta.target)
        fi
    :: delta.target != 0 && HOLDS_CUSTODY(LOCAL) && LOCAL.branch != 0 &&
            (delta.base == LOCAL.branch || !RULE(MATCH_BRANCH_BASE)) &&
            (!LOCAL.demotion.isCommitted || (LOCAL.demotion.adoptsBranch &&
                (delta.epoch >= LOCAL.demotion.peerEpoch || !RULE(ADOPT_ONLY_CHECKED_EPOCH)))) &&
            (delta.target >= LOCAL.highestBranch || !RULE(BRANCH_REFUSES_OLDER_DELTA)) ->
        if
        :: isPartial -> LOCAL.stagedBase = delta.base; LOCAL.stagedTarget = delta.target
        :: else -> completeBranchDelta()
        fi
    :: else
    fi
}

inline commitDemotion() {
    LOCAL.demotion.isCommitted = 1;
    LOCAL.demotion.adoptsBranch = LOCAL.branchFork == LOCAL.demotion.fork &&
        (HAS(LOCAL.demotion.listedSnapshots, LOCAL.branch) || !RULE(ADOPT_ONLY_LISTED) ||
            (parents[LOCAL.branch] == NEWEST(LOCAL.demotion.listedSnapshots) && !RULE(ADOPT_ONLY_LATER_DESCENDANT)));
    LOCAL.demotion.listedSnapshots = 0
}

inline sealDivergence() {
    result = (RULE(BACKUP_INCLUDES_HEAD) -> LOCAL.disks : contents[NEWEST(LOCAL.snapshots)]);
    LOCAL.backups = LOCAL.backups | result;
    if
    :: ENABLED(COPY) ->
        LOCAL.sealedSnapshots = LOCAL.sealedSnapshots | LOCAL.snapshots;
        LOCAL.sealedEpoch = LOCAL.epoch;
        LOCAL.sealedContent = result
    :: else
    fi;
    if
    :: LOCAL.demotion.adoptsBranch ->
        if :: LOCAL.branch != LOCAL.branchFork -> LOCAL.highestBranch = 0 :: else fi;
        becomeStandby(LOCAL.demotion.peerEpoch, LOCAL.branch);
        closeBranch()
    :: else ->
        if :: RULE(CONTINUE_ONLY_ADOPTED_STAGING) -> clearStaging() :: else fi;
        assert(HAS(LOCAL.snapshots, LOCAL.demotion.fork));
        becomeStandby(LOCAL.demotion.peerEpoch, LOCAL.demotion.fork)
    fi
}

/* Such a fault outlasts every message that the region has sent. */
inline recordDataLoss() {
    lossUsed = 1;
    setRecord(PEER.delayedRecord, 0, 0, 0, 0);
    setDelta(PEER.delayedDelta, 0, 0, 0, 0);
    requiredWrites = requiredWrites & (STORED_WRITES(LOCAL) | STORED_WRITES(PEER))
}

#define IS_DEMOTED(region) (region.state == STANDBY || region.demotion.isCommitted)

inline checkInvariants() {
    assert((requiredWrites & ~(STORED_WRITES(LOCAL) | STORED_WRITES(PEER))) == 0);
    assert(LOCAL.state != ACTIVE || PEER.state != ACTIVE || LOCAL.epoch != PEER.epoch);
    assert(!IS_DEMOTED(LOCAL) || !IS_DEMOTED(PEER));
    /* A standby retains one snapshot, so this also says that it holds a state of the peer's live history. */
    assert(!IS_CONNECTED || (LOCAL.snapshots & PEER.snapshots) != 0)
}

#define STEP(guard, action) :: d_step { LOCAL.state != LOST && (guard) -> action; checkInvariants() }

/* The peer sends a delta, which arrives whole, arrives in part, or stays in the network. */
#define TRANSFER(guard, newEpoch, newBase, newTarget, newContent) \
    STEP(IS_CONNECTED && (guard), setDelta(delta, newEpoch, newBase, newTarget, newContent); receiveDelta(false)) \
    STEP(IS_CONNECTED && (guard) && ENABLED(STAGING), \
        setDelta(delta, newEpoch, newBase, newTarget, newContent); receiveDelta(true)) \
    STEP(IS_CONNECTED && (guard) && delayedCount < MAX_DELAYED_MESSAGES, \
        delayedCount++; setDelta(LOCAL.delayedDelta, newEpoch, newBase, newTarget, newContent))

/* The peer chooses these from its last record of this region, which may be outdated. */
#define DELTA_BASE (PEER.peer.state == STANDBY -> NEWEST(PEER.peer.snapshots) : PEER.peer.branch)
#define COPY_BASE (HAS(PEER.sealedSnapshots, PEER.peer.branch) -> PEER.peer.branch : NEWEST(PEER.snapshots & PEER.peer.snapshots))

#define IS_BRANCH_RETAINED HAS(PEER.snapshots | PEER.sealedSnapshots, LOCAL.branch)
#define MAY_END_BRANCH (LOCAL.branch != 0 && !LOCAL.demotion.adoptsBranch)

proctype runRegion(bit side) {
end:
    do
    STEP(LOCAL.state == ACTIVE && writeCount < MAX_WRITES,
        LOCAL.disks = LOCAL.disks | BIT(writeCount); requiredWrites = requiredWrites | BIT(writeCount); writeCount++)
    STEP(LOCAL.state == ACTIVE && !LOCAL.demotion.isCommitted && lastSnapshot <= MAX_SNAPSHOTS &&
            LOCAL.disks != contents[NEWEST(LOCAL.snapshots)],
        takeSnapshot())
    STEP(!LOCAL.demotion.isCommitted && takeoverCount < MAX_TAKEOVERS, takeoverCount++; raiseEpoch())
    STEP(ENABLED(RELEASE) && LOCAL.state == ACTIVE && !LOCAL.demotion.isCommitted && lastSnapshot <= MAX_SNAPSHOTS,
        takeSnapshot(); LOCAL.state = RELEASED)
    /* A restore in place, of a backup from before the first write. */
    STEP(ENABLED(RESTORE) && !restoreUsed && LOCAL.state == ACTIVE && !LOCAL.demotion.isCommitted && LOCAL.disks != 0,
        restoreUsed = 1; LOCAL.backups = LOCAL.backups | LOCAL.disks; LOCAL.disks = 0; raiseEpoch())

    /* Records. */
    STEP(IS_CONNECTED, observeCurrentRecord())
    STEP(IS_CONNECTED && delayedCount < MAX_DELAYED_MESSAGES, delayedCount++; copyRecord(LOCAL.delayedRecord, PEER))
    STEP(LOCAL.delayedRecord.epoch != 0,
        copyRecord(record, LOCAL.delayedRecord); setRecord(LOCAL.delayedRecord, 0, 0, 0, 0); observeRecord())

    /* A resync: the check, the point of no return and the seal. */
    STEP(HOLDS_CUSTODY(LOCAL) && LOCAL.demotion.peerEpoch == 0 && PEER.state == ACTIVE &&
            (PEER.epoch > LOCAL.epoch || !RULE(YIELD_TO_HIGHER_EPOCH)),
        LOCAL.demotion.peerEpoch = PEER.epoch;
        LOCAL.demotion.listedSnapshots = PEER.snapshots;
        LOCAL.demotion.fork = NEWEST(LOCAL.snapshots & (PEER.snapshots | (RULE(BRANCH_IS_NO_FORK) -> 0 : BIT(PEER.branch))));
        observeCurrentRecord())
    STEP(LOCAL.demotion.peerEpoch != 0 && !LOCAL.demotion.isCommitted, commitDemotion())
    STEP(LOCAL.demotion.isCommitted, sealDivergence())

    /* Deltas of the live history, of a sealed history, and of a backup's second copy. */
    TRANSFER(HOLDS_CUSTODY(PEER) && !PEER.demotion.isCommitted && HAS(PEER.snapshots, DELTA_BASE) &&
            DELTA_BASE != NEWEST(PEER.snapshots),
        PEER.epoch, DELTA_BASE, NEWEST(PEER.snapshots), contents[NEWEST(PEER.snapshots)])
    TRANSFER(HAS(PEER.sealedSnapshots, PEER.peer.branch) && PEER.peer.branch != NEWEST(PEER.sealedSnapshots),
        (RULE(SEALED_DELTA_KEEPS_EPOCH) -> PEER.sealedEpoch : PEER.epoch), PEER.peer.branch,
        NEWEST(PEER.sealedSnapshots), contents[NEWEST(PEER.sealedSnapshots)])
    TRANSFER(PEER.sealedSnapshots != 0 && COPY_BASE != 0, 0, COPY_BASE, 0, PEER.sealedContent)
    STEP(LOCAL.delayedDelta.base != 0, copyDelta(delta, LOCAL.delayedDelta); receiveDelta(false))
    /* The copy ends, complete or cancelled. */
    STEP(LOCAL.sealedSnapshots != 0, LOCAL.sealedSnapshots = 0; LOCAL.sealedEpoch = 0; LOCAL.sealedContent = 0)

    /* A branch opens, is discarded, or becomes a backup. */
    STEP(HOLDS_CUSTODY(LOCAL) && LOCAL.branch == 0 && HOLDS_CUSTODY(LOCAL.peer),
        LOCAL.branchFork = NEWEST(LOCAL.snapshots & LOCAL.peer.snapshots); LOCAL.branch = LOCAL.branchFork)
    STEP(ENABLED(DISCARD) && MAY_END_BRANCH && (LOCAL.branch == LOCAL.branchFork ||
            (RULE(DISCARD_ON_FRESH_ANSWER) -> IS_CONNECTED && IS_BRANCH_RETAINED : HAS(LOCAL.peer.snapshots, LOCAL.branch))),
        closeBranch())
    STEP(MAY_END_BRANCH && IS_CONNECTED && !IS_BRANCH_RETAINED,
        LOCAL.backups = LOCAL.backups | (RULE(KEEP_FORGOTTEN_BRANCH) -> contents[LOCAL.branch] : 0); closeBranch())

    /* The region is lost. */
    STEP(ENABLED(LOSS) && !lossUsed,
        LOCAL.state = LOST; LOCAL.disks = 0; LOCAL.backups = 0; clearDemotion(); closeBranch(); recordDataLoss())
    /* Old media take a side of a split back to before its newest snapshot, at the same epoch. */
    STEP(ENABLED(LOSS) && !lossUsed && LOCAL.state == ACTIVE && HOLDS_CUSTODY(PEER) && PEER.demotion.peerEpoch == 0 &&
            !HAS(PEER.snapshots, NEWEST(LOCAL.snapshots)),
        LOCAL.snapshots = LOCAL.snapshots - BIT(NEWEST(LOCAL.snapshots));
        LOCAL.disks = contents[NEWEST(LOCAL.snapshots)];
        recordDataLoss())
    od
}

init {
    atomic {
        regions[0].state = ACTIVE;
        copyRecord(regions[0].peer, regions[1]);
        copyRecord(regions[1].peer, regions[0]);
        run runRegion(0);
        run runRegion(1)
    }
}
