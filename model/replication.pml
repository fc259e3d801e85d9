/*
 * One group on three nodes: the protocol of docs/internals/replication.md, with custody records as log entries.
 * model/check runs it, and README.md in this directory lists its abstractions.
 *
 * Each rule is a RULE(name) term. -DREMOVED_RULE=name turns that one off, which must produce a counterexample.
 */

#define REFUSE_OLDER_TERM 1
#define COMMIT_ON_ALL_MEMBERS 2
#define WAIT_FOR_PROPOSED_JOINER 3
#define WAIT_FOR_LEAVING_MEMBER 4
#define KEEP_TWO_MEMBERS 5
#define ADMIT_ONLY_CAUGHT_UP 6
#define LEAD_ONLY_IF_IN_SYNC 7
#define SERVE_AFTER_TERM_START 8
#define READ_UNDER_LEASE 9
#define WAIT_OUT_LEASE 10
#define ADMIT_AFTER_LEASE 11
#define NO_GRANT_AFTER_REVOCATION 12
#define ASSUME_GRANT_AFTER_RESTART 13
#define DISTRUST_RESTARTED 14
#define COMPARE_TWO_COPIES 15
#define COMPARE_TERMS_FIRST 16
#define COUNT_ONLY_COMPLETE 17
#define CONDITION_ON_CHECKED_EPOCH 18
#define NO_TAKEOVER_IN_STAND_DOWN 19
#define STOP_AFTER_COMMIT 20
#define FENCE_WRITES_AT_SEAL 21
#define DECIDE_ON_WHOLE_LOG 22
#define DISCARD_ONLY_OUTSIDE_SET 23
#define WINNER_KEEPS_COPY 24

#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define RULE(name) (REMOVED_RULE != name)

/* model/check supplies the bounds MAX_TERM, MAX_RECORDS, MAX_RESTARTS, MAX_SET_CHANGES, DISK_FAULTS and CUSTODY_RECORDS. */
#define NODE_COUNT 3
#define LOG_CAPACITY (MAX_RECORDS + MAX_TERM - 1)
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define SIZE(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* An entry is its term and kind. Entries past the end of a log are 0. */
#define TERM_START 0
#define WRITE 1
#define TAKEOVER 2
#define POINT_OF_NO_RETURN 3
#define SEAL 4
#define ENTRY(entryTerm, kind) ((entryTerm) * 8 + (kind))
#define TERM_OF(entry) ((entry) / 8)
#define KIND_OF(entry) ((entry) % 8)

typedef Log { byte length; byte entries[LOG_CAPACITY] }

typedef Node {
    /* On disk. */
    Log log;
    byte term = 1;
    bit complete = 1;
    Log backup;                  /* the log before its last truncation, which an old disk can bring back */

    /* In memory, all 0 unless the node is a primary. */
    bit leading;
    bit viewCurrent;             /* it has seen the stored placement, so its compare-and-set succeeds */
    bit exclusive;               /* it has waited out the leases that it granted */
    bit epochChecked;            /* a resync has seen that the peer region's epoch is higher */
    byte termStartIndex;
    byte commitIndex;
    byte required;               /* nodes whose current boot a commit waits for */
    byte requiredEnded;          /* nodes of which it waits for a boot that has ended */
    byte leases;                 /* nodes whose current boot has granted it a lease */
    byte endedLeases;            /* nodes whose boot in requiredEnded has granted it a lease */
    byte matchIndex[NODE_COUNT]
}

Node nodes[NODE_COUNT];

/* The placement. A member is verified while the boot that inSync names is running. */
byte storedTerm = 1;
byte storedPrimary;
byte members = 7;
byte verified = 7;

/* What clients have been told, and the remaining budgets. */
Log acknowledged;
bit serversStopped;
byte recordCount, restartCount, setChangeCount;
bit wipeUsed, rollbackUsed;
bit started;

hidden byte entryIndex, other, common, kinds, limit, ended;

#define LOG(node) nodes[node].log
#define LAST_TERM(node) (LOG(node).length == 0 -> 0 : TERM_OF(LOG(node).entries[LOG(node).length - 1]))
#define IS_SERVING(node) (nodes[node].leading && \
    (nodes[node].commitIndex >= nodes[node].termStartIndex || !RULE(SERVE_AFTER_TERM_START)))

inline truncateLog(target, newLength) {
    for (entryIndex : 0 .. LOG_CAPACITY - 1) {
        target.entries[entryIndex] = (entryIndex < newLength -> target.entries[entryIndex] : 0)
    }
    target.length = newLength
}

inline copyLog(target, source, newLength) {
    for (entryIndex : 0 .. LOG_CAPACITY - 1) {
        target.entries[entryIndex] = (entryIndex < newLength -> source.entries[entryIndex] : 0)
    }
    target.length = newLength
}

inline appendEntry(target, entry) {
    target.entries[target.length] = entry;
    target.length++
}

inline findCommonLength(first, second) {
    common = 0;
    do
    :: common < first.length && common < second.length && first.entries[common] == second.entries[common] -> common++
    :: else -> break
    od
}

/* Sets kinds to the set of the kinds of the first entryCount entries. */
inline collectKinds(source, entryCount) {
    kinds = 0;
    for (entryIndex : 0 .. LOG_CAPACITY - 1) {
        kinds = kinds | (entryIndex < entryCount -> BIT(KIND_OF(source.entries[entryIndex])) : 0)
    }
}

inline stopLeading(node) {
    nodes[node].leading = 0; nodes[node].viewCurrent = 0; nodes[node].exclusive = 0; nodes[node].epochChecked = 0;
    nodes[node].termStartIndex = 0; nodes[node].commitIndex = 0;
    nodes[node].required = 0; nodes[node].requiredEnded = 0; nodes[node].leases = 0; nodes[node].endedLeases = 0;
    nodes[node].matchIndex[0] = 0; nodes[node].matchIndex[1] = 0; nodes[node].matchIndex[2] = 0
}

inline raiseTerm(node, newTerm) {
    if
    :: newTerm > nodes[node].term -> nodes[node].term = newTerm; stopLeading(node)
    :: else
    fi
}

/* A successful compare-and-set. Nobody knows of it, its author included, until readPlacement. */
inline storePlacement(newMembers, newVerified) {
    members = newMembers;
    verified = newVerified;
    nodes[0].viewCurrent = 0; nodes[1].viewCurrent = 0; nodes[2].viewCurrent = 0
}

/* ---- The promises ---- */

#define HOLDS_LEASES(node) (!RULE(READ_UNDER_LEASE) || \
    ((nodes[node].required & ~nodes[node].leases) == 0 && (nodes[node].requiredEnded & ~nodes[node].endedLeases) == 0))
#define READ_IS_CURRENT(node) \
    (!IS_SERVING(node) || !HOLDS_LEASES(node) || nodes[node].commitIndex >= acknowledged.length)

inline checkReads() {
    assert(READ_IS_CURRENT(0));
    assert(READ_IS_CURRENT(1));
    assert(READ_IS_CURRENT(2))
}

inline acknowledgeEntries(node) {
    findCommonLength(LOG(node), acknowledged);
    /* No committed entry is lost or changed. */
    assert(common == acknowledged.length || common >= nodes[node].commitIndex);
    do
    :: acknowledged.length < nodes[node].commitIndex ->
        collectKinds(acknowledged, acknowledged.length);
        other = KIND_OF(LOG(node).entries[acknowledged.length]);
        /* A region that has taken newer custody is never stood down, and the backup has every acknowledged write. */
        assert(other != POINT_OF_NO_RETURN || !HAS(kinds, TAKEOVER));
        assert(other != SEAL || !HAS(kinds, TAKEOVER));
        assert(other != WRITE || !HAS(kinds, SEAL));
        appendEntry(acknowledged, LOG(node).entries[acknowledged.length])
    :: else -> break
    od;
    /* Servers are stopped only for a stand-down that no failover can undo. */
    collectKinds(acknowledged, acknowledged.length);
    assert(!serversStopped || HAS(kinds, POINT_OF_NO_RETURN));
    checkReads()
}

/* ---- The primary ---- */

inline readPlacement(node) {
    d_step {
        (nodes[node].leading && !nodes[node].viewCurrent) ||
            (storedPrimary == node && HAS(verified, node) && nodes[node].term < storedTerm);
        raiseTerm(node, storedTerm);
        if
        :: storedPrimary == node && HAS(verified, node) ->
            if
            :: !nodes[node].leading ->
                nodes[node].leading = 1;
                nodes[node].complete = 1;
                appendEntry(LOG(node), ENTRY(storedTerm, TERM_START));
                nodes[node].termStartIndex = LOG(node).length
            :: else
            fi;
            nodes[node].viewCurrent = 1;
            nodes[node].required = verified & ~BIT(node);
            nodes[node].requiredEnded = members & ~verified
        :: else -> stopLeading(node)
        fi;
        checkReads()
    }
}

/* Time passes until the leases that this node granted have expired. No other lease ever expires. */
inline waitOutLeases(node) {
    d_step {
        nodes[node].leading && !nodes[node].exclusive;
        for (other : 0 .. NODE_COUNT - 1) {
            if
            :: RULE(WAIT_OUT_LEASE) && (RULE(NO_GRANT_AFTER_REVOCATION) || other == node) ->
                nodes[other].leases = nodes[other].leases & ~BIT(node)
            :: else /* Without the revocation, the next heartbeat of the node pair renews the lease. */
            fi;
            if
            :: RULE(ASSUME_GRANT_AFTER_RESTART) -> nodes[other].endedLeases = nodes[other].endedLeases & ~BIT(node)
            :: else
            fi
        }
        nodes[node].exclusive = 1
    }
}

/* Delivers the next entry, or a probe. The follower syncs, and its acknowledgement and lease reach the primary. */
inline replicateEntry(node, follower) {
    d_step {
        nodes[node].leading && (nodes[follower].term <= nodes[node].term || !RULE(REFUSE_OLDER_TERM));
        raiseTerm(follower, nodes[node].term);
        findCommonLength(LOG(node), LOG(follower));
        if
        :: common < LOG(node).length ->
            if
            :: common < LOG(follower).length && !rollbackUsed ->
                copyLog(nodes[follower].backup, LOG(follower), LOG(follower).length)
            :: else
            fi;
            truncateLog(LOG(follower), common);
            appendEntry(LOG(follower), LOG(node).entries[common]);
            common++
        :: else
        fi;
        nodes[follower].complete = nodes[follower].complete ||
            (common >= nodes[node].commitIndex && common >= nodes[node].termStartIndex);
        nodes[node].matchIndex[follower] = common;
        nodes[node].leases = nodes[node].leases | BIT(follower);
        checkReads()
    }
}

/* Replaces the copy of a follower that lacks committed entries with an image at the primary's applied index. */
inline installCopy(node, follower) {
    d_step {
        nodes[node].leading && nodes[follower].term <= nodes[node].term && !HAS(nodes[node].required, follower) &&
            LOG(follower).length < nodes[node].commitIndex;
        raiseTerm(follower, nodes[node].term);
        copyLog(LOG(follower), LOG(node), nodes[node].commitIndex);
        nodes[follower].complete = 0;
        nodes[node].matchIndex[follower] = 0
    }
}

/* A follower without space empties its copy, at the request of a primary that has another member. */
inline discardCopy(node, follower) {
    d_step {
        IS_SERVING(node) && nodes[follower].term == nodes[node].term && LOG(follower).length > 0 &&
            (nodes[node].required & ~BIT(follower)) != 0 &&
            (!HAS(nodes[node].required | nodes[node].requiredEnded, follower) || !RULE(DISCARD_ONLY_OUTSIDE_SET));
        truncateLog(LOG(follower), 0);
        nodes[follower].complete = 0;
        nodes[node].matchIndex[follower] = 0
    }
}

/* A primary without another verified member has the oldest copy emptied, which may still be named in the set.
   The winner of a later comparison refuses, from its proposal on. */
inline discardOldestCopy(node, follower, keeper) {
    d_step {
        nodes[node].leading && nodes[node].required == 0 && LOG(follower).length > 0 &&
            nodes[follower].term == nodes[node].term && nodes[keeper].term == nodes[node].term &&
            LOG(keeper).length >= LOG(follower).length &&
            (storedPrimary != follower || !RULE(WINNER_KEEPS_COPY));
        truncateLog(LOG(follower), 0);
        nodes[follower].complete = 0;
        nodes[node].matchIndex[follower] = 0
    }
}

inline commitEntries(node, awaited) {
    d_step {
        nodes[node].leading && nodes[node].exclusive && nodes[node].requiredEnded == 0;
        limit = LOG(node).length;
        for (other : 0 .. NODE_COUNT - 1) {
            limit = (HAS(awaited, other) && nodes[node].matchIndex[other] < limit ->
                nodes[node].matchIndex[other] : limit)
        }
        if
        :: limit >= nodes[node].termStartIndex && limit > nodes[node].commitIndex ->
            nodes[node].commitIndex = limit;
            acknowledgeEntries(node)
        :: else
        fi
    }
}

#define IS_CAUGHT_UP(node, follower) (!RULE(ADMIT_ONLY_CAUGHT_UP) || \
    (nodes[node].matchIndex[follower] >= nodes[node].commitIndex && \
     nodes[node].matchIndex[follower] >= nodes[node].termStartIndex))
#define IS_ELIGIBLE(node, followers, follower) (!HAS(followers, follower) || HAS(nodes[node].required, follower) || \
    (IS_CAUGHT_UP(node, follower) && (nodes[node].exclusive || !RULE(ADMIT_AFTER_LEASE))))

/* Shrinks, grows or swaps in one update. Failure detection is arbitrary, so any member may be removed at any time. */
inline changeInSyncSet(node, followers) {
    d_step {
        nodes[node].leading && setChangeCount < MAX_SET_CHANGES &&
            (nodes[node].viewCurrent || !RULE(WAIT_FOR_LEAVING_MEMBER)) &&
            (followers != nodes[node].required || nodes[node].requiredEnded != 0) &&
            (followers != 0 || !RULE(KEEP_TWO_MEMBERS)) &&
            IS_ELIGIBLE(node, followers, 0) && IS_ELIGIBLE(node, followers, 1) && IS_ELIGIBLE(node, followers, 2);
        setChangeCount++;
        if
        :: nodes[node].viewCurrent -> storePlacement(followers | BIT(node), followers | BIT(node))
        :: else
        fi;
        nodes[node].required = (RULE(WAIT_FOR_LEAVING_MEMBER) -> nodes[node].required : 0) |
            (RULE(WAIT_FOR_PROPOSED_JOINER) -> followers : 0)
    }
}

/* ---- Client requests and custody records. The peer region's epoch is higher until a takeover here. ---- */

inline proposeRecord(node, kind, condition) {
    d_step {
        IS_SERVING(node) && recordCount < MAX_RECORDS && (CUSTODY_RECORDS || kind == WRITE);
        limit = (RULE(DECIDE_ON_WHOLE_LOG) -> (LOG(node).length) : nodes[node].commitIndex);
        collectKinds(LOG(node), limit);
        if
        :: condition -> recordCount++; appendEntry(LOG(node), ENTRY(nodes[node].term, kind))
        :: else
        fi
    }
}

inline checkEpoch(node) {
    d_step {
        CUSTODY_RECORDS && IS_SERVING(node) && !nodes[node].epochChecked;
        collectKinds(LOG(node), nodes[node].commitIndex);
        nodes[node].epochChecked = !HAS(kinds, TAKEOVER)
    }
}

inline stopServers(node) {
    d_step {
        CUSTODY_RECORDS && IS_SERVING(node) && !serversStopped;
        limit = (RULE(STOP_AFTER_COMMIT) -> (nodes[node].commitIndex) : LOG(node).length);
        collectKinds(LOG(node), limit);
        serversStopped = HAS(kinds, POINT_OF_NO_RETURN)
    }
}

#define MAY_WRITE (!HAS(kinds, SEAL) || !RULE(FENCE_WRITES_AT_SEAL))
#define MAY_TAKE_OVER (!HAS(kinds, TAKEOVER) && !HAS(kinds, SEAL) && \
    (!HAS(kinds, POINT_OF_NO_RETURN) || !RULE(NO_TAKEOVER_IN_STAND_DOWN)))
#define MAY_STAND_DOWN(node) (nodes[node].epochChecked && !HAS(kinds, POINT_OF_NO_RETURN) && \
    (!HAS(kinds, TAKEOVER) || !RULE(CONDITION_ON_CHECKED_EPOCH)))
#define MAY_SEAL (serversStopped && HAS(kinds, POINT_OF_NO_RETURN) && !HAS(kinds, SEAL))

/* ---- Choosing a primary ---- */

/* Failover, or a handover to this node, at any time. The set is kept, or shrinks to this node and another. */
inline takeOverTerm(node, newMembers) {
    d_step {
        storedTerm < MAX_TERM && (HAS(verified, node) || !RULE(LEAD_ONLY_IF_IN_SYNC)) &&
            (storedPrimary != node || !nodes[node].leading) &&
            (newMembers == members || (newMembers & ~verified & ~BIT(node)) == 0);
        storedTerm++;
        storedPrimary = node;
        storePlacement(newMembers | BIT(node), (verified & newMembers) | BIT(node))
    }
}

#define RANK(node) ((RULE(COMPARE_TERMS_FIRST) -> LAST_TERM(node) * 16 : 0) + LOG(node).length)
#define IS_NOT_BELOW(node, compared, rival) (!HAS(compared, rival) || RANK(node) >= RANK(rival))
#define COMPLETE_NODES \
    (RULE(COUNT_ONLY_COMPLETE) -> nodes[0].complete + 2 * nodes[1].complete + 4 * nodes[2].complete : 7)

/* A member outside compared is suspected, perhaps wrongly: its named boot may be running, even as the primary. */
inline winComparison(node, compared) {
    d_step {
        storedTerm < MAX_TERM && (verified & compared) == 0 && HAS(compared, node) &&
            SIZE(compared & COMPLETE_NODES) >= (SIZE(members) < 2 || !RULE(COMPARE_TWO_COPIES) -> 1 : 2) &&
            IS_NOT_BELOW(node, compared, 0) && IS_NOT_BELOW(node, compared, 1) && IS_NOT_BELOW(node, compared, 2);
        storedTerm++;
        storedPrimary = node;
        storePlacement(members, BIT(node))
    }
}

/* ---- Faults. A pause or a lost message needs no step: it is a schedule in which the affected steps do not run. ---- */

inline endBoot(node) {
    stopLeading(node);
    if
    :: RULE(DISTRUST_RESTARTED) ->
        verified = verified & ~BIT(node);
        for (other : 0 .. NODE_COUNT - 1) {
            ended = nodes[other].required & BIT(node);
            nodes[other].requiredEnded = nodes[other].requiredEnded | ended;
            nodes[other].endedLeases = (nodes[other].endedLeases & ~ended) | (nodes[other].leases & ended);
            nodes[other].required = nodes[other].required & ~BIT(node);
            nodes[other].leases = nodes[other].leases & ~BIT(node);
            nodes[other].matchIndex[node] = 0
        }
    :: else
    fi;
    checkReads()
}

/* A primary sends entries before its own sync, so a power loss can take its last uncommitted one. */
inline restartNode(node, lostEntryCount) {
    d_step {
        restartCount < MAX_RESTARTS && (lostEntryCount == 0 || (nodes[node].leading &&
            LOG(node).length > nodes[node].commitIndex && LOG(node).length >= nodes[node].termStartIndex));
        restartCount++;
        limit = LOG(node).length - lostEntryCount;
        truncateLog(LOG(node), limit);
        endBoot(node)
    }
}

inline restartNodes(first, second) {
    d_step {
        restartCount < MAX_RESTARTS;
        restartCount++;
        endBoot(first);
        endBoot(second)
    }
}

inline wipeDisk(node) {
    d_step {
        !wipeUsed && DISK_FAULTS;
        wipeUsed = 1;
        truncateLog(LOG(node), 0);
        truncateLog(nodes[node].backup, 0);
        nodes[node].complete = 0;
        nodes[node].term = storedTerm;
        endBoot(node)
    }
}

inline rollBackDisk(node, source, oldLength) {
    d_step {
        !rollbackUsed && DISK_FAULTS && nodes[node].complete && source.length > 0;
        rollbackUsed = 1;
        limit = oldLength;
        copyLog(LOG(node), source, limit);
        nodes[node].term = (limit == 0 -> 1 : LAST_TERM(node));
        for (other : 0 .. NODE_COUNT - 1) {
            truncateLog(nodes[other].backup, 0)
        }
        endBoot(node)
    }
}

#define NEXT ((_pid + 1) % NODE_COUNT)
#define PREVIOUS ((_pid + 2) % NODE_COUNT)

/* The search starts with node 0 serving term 1, and all nodes in sync. */
active [NODE_COUNT] proctype Replica() {
    if
    :: _pid == 0 -> d_step {
        nodes[0].leading = 1; nodes[0].viewCurrent = 1; nodes[0].exclusive = 1; nodes[0].required = 6;
        nodes[0].leases = 6; started = 1
    }
    :: _pid != 0 && started
    fi;
end:
    do
    :: readPlacement(_pid)
    :: waitOutLeases(_pid)
    :: replicateEntry(_pid, NEXT)
    :: replicateEntry(_pid, PREVIOUS)
    :: installCopy(_pid, NEXT)
    :: installCopy(_pid, PREVIOUS)
    :: discardCopy(_pid, NEXT)
    :: discardCopy(_pid, PREVIOUS)
    :: discardOldestCopy(_pid, NEXT, PREVIOUS)
    :: discardOldestCopy(_pid, PREVIOUS, NEXT)
    :: commitEntries(_pid, nodes[_pid].required)
#if !RULE(COMMIT_ON_ALL_MEMBERS)
    :: commitEntries(_pid, BIT(NEXT))
#endif
    :: changeInSyncSet(_pid, 0)
    :: changeInSyncSet(_pid, BIT(NEXT))
    :: changeInSyncSet(_pid, BIT(PREVIOUS))
    :: changeInSyncSet(_pid, (BIT(NEXT) | BIT(PREVIOUS)))
    :: proposeRecord(_pid, WRITE, MAY_WRITE)
    :: proposeRecord(_pid, TAKEOVER, MAY_TAKE_OVER)
    :: proposeRecord(_pid, POINT_OF_NO_RETURN, MAY_STAND_DOWN(_pid))
    :: proposeRecord(_pid, SEAL, MAY_SEAL)
    :: checkEpoch(_pid)
    :: stopServers(_pid)
    :: takeOverTerm(_pid, members)
    :: takeOverTerm(_pid, (BIT(_pid) | BIT(NEXT)))
    :: takeOverTerm(_pid, (BIT(_pid) | BIT(PREVIOUS)))
    :: winComparison(_pid, members)
    :: winComparison(_pid, (members & ~BIT(NEXT)))
    :: winComparison(_pid, (members & ~BIT(PREVIOUS)))
    :: restartNode(_pid, 0)
    :: restartNode(_pid, 1)
    :: restartNodes(NEXT, PREVIOUS)
    :: wipeDisk(_pid)
    :: rollBackDisk(_pid, LOG(_pid), 0)
    :: rollBackDisk(_pid, LOG(_pid), (LOG(_pid).length - 1))
    :: rollBackDisk(_pid, nodes[_pid].backup, nodes[_pid].backup.length)
    od
}
