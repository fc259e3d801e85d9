package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.FollowerMessage;
import dev.custody.storage.AddressRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A primary's followers, and its changes to the in-sync set. A member is <em>required</em> from before it is proposed
 * until its removal is confirmed, so whichever placement is stored, its members hold every committed entry.
 */
final class FollowerSet {
    /** How long an admission waits for another joiner, so that both need one update. */
    private static final int ADMISSION_DELAY_TICKS = 2;

    /** Limits the rate of new terms while every comparison elects a damaged copy. */
    private static final int ABDICATION_DELAY_TICKS = 20;

    /** How long a damaged primary delays its handover for a damaged replica that is rejoining. */
    private static final int REJOIN_TIMEOUT_TICKS = 40;

    /** How long the preferred primary must have been running before the role returns to it. */
    static final int PREFERRED_PRIMARY_DELAY_TICKS = 120;

    /** Keeps a replica that has left for lack of space from joining again before it can take the largest write. */
    static final long JOIN_MARGIN_BYTES = 32 << 20;

    private final ReplicationContext context;
    private final Replica replica;
    private final Primary primary;
    private final SpaceShortage shortage;
    private final Map<NodeId, FollowerProgress> followers = new LinkedHashMap<>();
    private final PayloadDistributor payloads;
    private final SecondCopySpace secondCopySpace;
    private final UnreadCopies unreadCopies;
    private final FormerReplicaSurvey formerReplicaSurvey;
    private List<NodeId> requiredMembers = List.of();
    private List<String> requestedSuccessorNames = List.of();
    private int observedVersion = -1;
    private long rejoinDeadlineTick = Long.MAX_VALUE;

    /** The nodes whose rebuild this term has logged, and that are not yet known to be damaged. */
    private final Set<String> pendingRebuildNames = new HashSet<>();

    FollowerSet(ReplicationContext context, Replica replica, Primary primary) {
        this.context = context;
        this.replica = replica;
        this.primary = primary;
        shortage = new SpaceShortage(context);
        payloads = new PayloadDistributor(context, primary, followers.values());
        secondCopySpace = new SecondCopySpace(context, replica, primary, followers.values());
        unreadCopies = new UnreadCopies(context, replica, followers.values());
        formerReplicaSurvey = new FormerReplicaSurvey(context);
    }

    boolean isRequired(NodeId node) {
        return requiredMembers.contains(node);
    }

    boolean holdsAllLeases() {
        return requiredMembers.stream().allMatch(context.leases()::holdsLeaseFrom);
    }

    boolean hasUndamagedMember() {
        return !listSuccessors().isEmpty();
    }

    /** Returns whether another replica is expected to supply {@code ranges}, which are none for damage without a limit. */
    boolean hasSourceOf(List<AddressRange> ranges) {
        return hasUndamagedMember()
                || (!ranges.isEmpty()
                        && followers.values().stream().anyMatch(follower -> follower.hasIntactRanges(ranges)));
    }

    /** See {@link ReplicatedLog#recordRebuildRequest}. */
    void recordRebuildRequest(List<String> nodeNames) {
        pendingRebuildNames.addAll(nodeNames);
    }

    boolean hasPendingRebuild(String nodeName) {
        return pendingRebuildNames.contains(nodeName);
    }

    /** Lists the running replicas that are marked as damaged, this one included, and those kept for an unread block. */
    List<String> listDamagedNodes() {
        List<String> nodeNames = new ArrayList<>(Placements.listNames(listFollowers(FollowerProgress::isDamaged)));
        if (primary.getCopy().isDamaged()) {
            nodeNames.add(context.localNode().name());
        }
        nodeNames.addAll(unreadCopies.listNodes());
        return nodeNames.stream().distinct().sorted().toList();
    }

    /**
     * Returns whether an operator has declared the primary's copy wrong, and another node may hold an intact one. A full image
     * would count as intact, and replace that copy.
     */
    boolean awaitsIntactSource() {
        if (!primary.getCopy().isRebuildRequested()) {
            return false;
        }
        Placement placement = replica.getPlacement();
        List<String> holderNames = new ArrayList<>(placement.listHolders());
        holderNames.retainAll(context.catalog().listStorageNodes());
        holderNames.remove(context.localNode().name());
        holderNames.removeAll(Placements.listNames(listFollowers(FollowerProgress::lacksIntactRanges)));
        return holderNames.stream().anyMatch(name -> !Placements.isJustGivenUp(placement, name));
    }

    /** Returns whether every in-sync member, this one included, is known to have a damaged or an empty copy. */
    boolean isEveryMemberDamaged() {
        return primary.getCopy().isDamaged()
                && listOtherMembersExcept(follower -> follower.isDamaged() || follower.isEmpty())
                        .isEmpty();
    }

    /**
     * Returns whether another in-sync member may reach the primary's applied index with an intact copy of its own. One that is
     * damaged, beyond the retained log or kept never does, so waiting for it before its rebuild would be a deadlock.
     */
    boolean mayHaveIndependentCopy() {
        return !replica.getPlacement()
                .recovery()
                .keptTerms()
                .keySet()
                .containsAll(listOtherMembersExcept(follower -> follower.isDamaged() || follower.needsCopy()));
    }

    private List<String> listOtherMembersExcept(Predicate<FollowerProgress> isExcluded) {
        List<String> names =
                new ArrayList<>(Placements.listNames(replica.getPlacement().inSync()));
        names.remove(context.localNode().name());
        names.removeAll(Placements.listNames(listFollowers(isExcluded)));
        return names;
    }

    /** Counts the running in-sync members, this one included. */
    int countLiveMembers() {
        return 1
                + listFollowers(follower -> replica.getPlacement().inSync().contains(follower.getNode()))
                        .size();
    }

    /** Returns the highest index that is durable on every follower that commits wait for. */
    long findReplicatedIndex() {
        long index = findRequiredMinimum(FollowerProgress::getMatchIndex);
        for (FollowerProgress follower : followers.values()) {
            index = Math.min(index, follower.computeMaxCommitIndex());
        }
        return index;
    }

    /** See {@link ReplicatedLog#requestSpace}. */
    boolean requestSpace(long byteCount) {
        if (findMinAvailableBytes() >= byteCount) {
            return true;
        }
        shortage.recordRefusal(byteCount);
        replica.markUnsettled();
        return false;
    }

    /** See {@link ReplicatedLog#requestHandover}. */
    void requestHandover(List<String> nodeNames) {
        requestedSuccessorNames = nodeNames;
        if (!nodeNames.isEmpty()) {
            replica.markUnsettled();
        }
    }

    /** See {@link ReplicatedLog#getAvailableBytes}. */
    long computeGroupAvailableBytes() {
        long largestBytes = context.store().getAvailableBytes();
        long secondLargestBytes = -1;
        for (NodeId member : requiredMembers) {
            if (followers.containsKey(member)) {
                long availableBytes = context.getAvailableBytes(member);
                secondLargestBytes = Math.max(secondLargestBytes, Math.min(largestBytes, availableBytes));
                largestBytes = Math.max(largestBytes, availableBytes);
            }
        }
        return secondLargestBytes < 0 ? largestBytes : secondLargestBytes;
    }

    /** Returns the space that a joiner must have to spare. A group that is short of members or space accepts less. */
    long computeJoinMarginBytes() {
        return hasEnoughIntactMembers() ? Math.min(JOIN_MARGIN_BYTES, computeGroupAvailableBytes() / 2) : 0;
    }

    /** Returns whether no placement can count on the disk of {@code node}, under any of its boots. */
    boolean isCopyDispensable(NodeId node) {
        return !containsName(requiredMembers, node.name())
                && !replica.getPlacement().recovery().listUnreadNodes().contains(node.name())
                && primary.isServing()
                && hasEnoughIntactMembers();
    }

    SecondCopySpace getSecondCopySpace() {
        return secondCopySpace;
    }

    /**
     * Omits an outdated copy that a block repair or a recovery may need, because those ask only the placement's nodes. An
     * unverified member remains one of them until the group has a second copy.
     */
    List<WaitingCopy> listWaitingCopies() {
        return listFollowers(follower -> follower.isStalledForSpace()
                        && (follower.isEmpty()
                                || isCopyDispensable(follower.getNode())
                                || replica.getPlacement()
                                        .hasMember(follower.getNode().name())))
                .stream()
                .map(node -> new WaitingCopy(
                        primary.getGroupId(),
                        node.name(),
                        primary.getCopy().getStore().estimateCopyBytes()))
                .toList();
    }

    List<RepairProgress> listRepairs() {
        return followers.values().stream()
                .filter(follower -> !isRequired(follower.getNode()))
                .map(FollowerProgress::describeRepair)
                .toList();
    }

    long findConfirmedRound() {
        return findRequiredMinimum(FollowerProgress::getAckedConfirmationRound);
    }

    /** Returns whether the message may call for a change to the in-sync set or a copy. */
    boolean receive(NodeId sender, FollowerMessage message) {
        FollowerProgress follower = followers.get(sender);
        if (follower == null) {
            return false;
        }
        follower.receive(message);
        if (follower.isDamaged() || follower.needsCopy()) {
            pendingRebuildNames.remove(sender.name());
        }
        return !isRequired(sender);
    }

    PayloadDistributor getPayloads() {
        return payloads;
    }

    void sendUpdates() {
        followers.values().forEach(FollowerProgress::sendUpdates);
    }

    void reconcileState(boolean mayAdmitJoiners) {
        Placement placement = replica.getPlacement();
        if (placement.version() != observedVersion) {
            observedVersion = placement.version();
            updateRequiredMembers();
        }
        updateFollowers(placement);
        if (!primary.getCopy().isDamaged()
                || followers.values().stream().anyMatch(FollowerProgress::isReceivingRanges)) {
            rejoinDeadlineTick = Long.MAX_VALUE;
        } else {
            rejoinDeadlineTick = Math.min(rejoinDeadlineTick, context.getTickCount() + REJOIN_TIMEOUT_TICKS);
        }
        planRangeCopy();
        followers.values().forEach(FollowerProgress::reconcileState);
        updateShortage();
        if (!context.catalog().isConnected()) {
            delegateHandover(placement);
        }
        if (replica.getPendingProposal() == null) {
            Placement proposal = planPlacement(placement, mayAdmitJoiners);
            if (proposal != null) {
                replica.proposePlacement(proposal);
                updateRequiredMembers();
                if (!placement.inSync().containsAll(proposal.inSync())) {
                    primary.getCopy().getStateMachine().handleAdmission();
                }
            }
        }
    }

    /** A primary that is not the preferred one is waiting to hand its role over, unless that one is absent. */
    boolean isIdle() {
        String preferredName = replica.getPlacement().replicas().getFirst();
        return (preferredName.equals(context.localNode().name())
                        || !context.detector().isAvailable(preferredName))
                && !shortage.isActive()
                && requestedSuccessorNames.isEmpty()
                && replica.getPlacement().recovery().listUnreadNodes().isEmpty()
                && followers.size() == requiredMembers.size()
                && followers.values().stream().allMatch(FollowerProgress::isIdle);
    }

    void close() {
        followers.values().forEach(FollowerProgress::close);
        secondCopySpace.close();
        unreadCopies.close();
        formerReplicaSurvey.close();
    }

    /** Returns the space on the fullest replica that commits wait for, this one included. */
    long findMinAvailableBytes() {
        return findMinBytes(context.store().getAvailableBytes(), context.outbox()::getAvailableBytes);
    }

    long findMinExtendedBytes() {
        return findMinBytes(context.store().getExtendedBytes(), context.outbox()::getExtendedBytes);
    }

    private long findMinBytes(long localBytes, ToLongFunction<NodeId> getFollowerBytes) {
        long byteCount = localBytes;
        for (FollowerProgress follower : followers.values()) {
            if (follower.isNearlyCaughtUp() || isRequired(follower.getNode())) {
                byteCount = Math.min(byteCount, getFollowerBytes.applyAsLong(follower.getNode()));
            }
        }
        return byteCount;
    }

    /** A damaged primary repairs one member at a time, so that the group can write meanwhile. */
    private void planRangeCopy() {
        if (primary.getCopy().isDamaged()
                && primary.isServing()
                && !awaitsRejoiningSource()
                && !replica.getHoleVerifier().isPending()
                && followers.values().stream().noneMatch(FollowerProgress::isReceivingRanges)) {
            for (FollowerProgress follower : followers.values()) {
                if (isRequired(follower.getNode()) && follower.tryStartRangeCopy()) {
                    return;
                }
            }
        }
    }

    /** An image discards its receiver's log. After two of them, a replica outside the set could never catch up. */
    private boolean awaitsRejoiningSource() {
        return primary.getCopy().isDamaged()
                && context.getTickCount() < rejoinDeadlineTick
                && followers.values().stream()
                        .anyMatch(follower -> follower.mayRejoinAsSource()
                                && !replica.getPlacement().inSync().contains(follower.getNode()));
    }

    private void updateShortage() {
        // A follower without space for a checkpoint withholds its credit, which stops entries that need no space too.
        if (followers.values().stream().anyMatch(FollowerProgress::isWaitingForWindow)) {
            requestSpace(1);
        }
        if (shortage.isActive()) {
            shortage.endIfResolved(findMinAvailableBytes());
        }
    }

    private boolean hasEnoughIntactMembers() {
        return countIntactMembers() >= Placements.MIN_COPY_COUNT;
    }

    int countIntactMembers() {
        Placement placement = replica.getPlacement();
        List<NodeId> intactFollowers = listFollowers(follower ->
                placement.inSync().contains(follower.getNode()) && !follower.isDamaged() && !follower.needsCopy());
        return intactFollowers.size() + (primary.getCopy().isDamaged() ? 0 : 1);
    }

    private long findRequiredMinimum(ToLongFunction<FollowerProgress> counter) {
        long minimum = Long.MAX_VALUE;
        for (NodeId member : requiredMembers) {
            FollowerProgress follower = followers.get(member);
            minimum = Math.min(minimum, follower == null ? 0 : counter.applyAsLong(follower));
        }
        return minimum;
    }

    private void updateRequiredMembers() {
        Placement proposal = replica.getPendingProposal();
        requiredMembers = Stream.concat(
                        replica.getPlacement().inSync().stream(),
                        proposal == null ? Stream.empty() : proposal.inSync().stream())
                .filter(member -> !member.equals(context.localNode()))
                .distinct()
                .toList();
    }

    /** Keeps one follower for each live required member, and for each other involved boot that is neither stopping nor excluded. */
    private void updateFollowers(Placement placement) {
        List<NodeId> targets = new ArrayList<>(requiredMembers);
        targets.removeIf(member -> !context.detector().isAlive(member));
        for (String nodeName : Placements.listInvolvedNodes(placement)) {
            NodeId node = context.detector().findLiveBoot(nodeName);
            if (node != null
                    && !node.equals(context.localNode())
                    && !context.detector().isStopping(node)
                    && !isExcluded(node)
                    && !placement.recovery().keptTerms().containsKey(nodeName)
                    && !containsName(targets, nodeName)) {
                targets.add(node);
            }
        }
        for (FollowerProgress follower : List.copyOf(followers.values())) {
            if (!targets.contains(follower.getNode())) {
                followers.remove(follower.getNode());
                follower.close();
            }
        }
        targets.forEach(node -> followers.computeIfAbsent(node, _ -> new FollowerProgress(context, primary, node)));
    }

    private static boolean containsName(List<NodeId> nodes, String nodeName) {
        return nodes.stream().anyMatch(node -> node.name().equals(nodeName));
    }

    /** The followers would never replace a primary that answers their heartbeats, so the successor is asked to. */
    private void delegateHandover(Placement placement) {
        NodeId successor = chooseSuccessor(placement);
        if (successor != null && context.detector().acceptsHandoverRequest(successor)) {
            context.outbox()
                    .send(successor, new ReplicationMessage.HandoverRequest(primary.getGroupId(), primary.getTerm()));
        }
    }

    private @Nullable Placement planPlacement(Placement placement, boolean mayAdmitJoiners) {
        List<String> unreadNames = unreadCopies.planStoredNodes(hasUndamagedMember());
        if (!unreadNames.equals(placement.recovery().listUnreadNodes())) {
            // A wiped node that remained a former replica would be recorded again.
            return placement
                    .withRecovery(placement.recovery().withUnreadNodes(unreadNames))
                    .omitFormerReplicas(Placements.listNames(listFollowers(FollowerProgress::isEmpty)));
        }
        if (awaitsIntactSource()) {
            List<String> emptyNames = formerReplicaSurvey.pollEmptyNodes(placement);
            if (!emptyNames.isEmpty()) {
                return placement.omitFormerReplicas(emptyNames);
            }
        } else {
            formerReplicaSurvey.close();
        }
        NodeId successor = chooseSuccessor(placement);
        if (successor != null && context.handovers().tryStartHandover(replica)) {
            return Placements.handOver(placement, successor);
        }
        if (shouldAbdicate(placement)) {
            return Placements.replaceInSync(
                    placement, Placements.createUnverifiedMembers(Placements.listNames(placement.inSync())));
        }
        List<NodeId> inSync = planInSync(placement, mayAdmitJoiners && !isJoinerStarting(placement));
        boolean unchanged =
                inSync.size() == placement.inSync().size() && placement.inSync().containsAll(inSync);
        return unchanged ? null : Placements.replaceInSync(placement, inSync);
    }

    /**
     * A damaged primary may be the only verified member, and unable to read what the others lack. If there are two
     * others, a log comparison can go on without its copy.
     */
    private boolean shouldAbdicate(Placement placement) {
        return primary.getCopy().isDamaged()
                && placement.inSync().size() > Placements.MIN_COPY_COUNT
                && requiredMembers.stream().noneMatch(context.detector()::isAlive)
                && followers.values().stream()
                        .anyMatch(follower ->
                                follower.isBlockedByDamage() && follower.getAgeTicks() >= ABDICATION_DELAY_TICKS);
    }

    private boolean isJoinerStarting(Placement placement) {
        return followers.values().stream()
                .anyMatch(follower -> !isRequired(follower.getNode())
                        && follower.getAgeTicks() < ADMISSION_DELAY_TICKS
                        && !follower.isAdmissible(placement.version()));
    }

    private List<NodeId> planInSync(Placement placement, boolean admitJoiners) {
        List<NodeId> members = new ArrayList<>(listFollowers(follower -> isRequired(follower.getNode())
                ? !follower.needsCopy()
                : admitJoiners && follower.isAdmissible(placement.version())));
        members.add(context.localNode());
        if (countDependableMembers(members) < Placements.getMinInSyncCount(placement)) {
            // Dead members stay, because their disks may be needed in a comparison. Writes wait for a joiner.
            List<NodeId> awaitingCopy = listFollowers(FollowerProgress::needsCopy);
            return placement.inSync().stream()
                    .map(member -> awaitingCopy.contains(member) ? NodeId.createUnverified(member.name()) : member)
                    .toList();
        }
        removeIfEnoughRemain(
                members,
                member -> !member.equals(context.localNode())
                        && context.detector().isStopping(member));
        if (!shortage.isFull(context.localNode()) && !primary.getCopy().isDamaged()) {
            removeIfEnoughRemain(members, shortage::isFull);
        }
        removeIfEnoughRemain(members, member -> !member.equals(context.localNode()) && isExcluded(member));
        // A member that leaves deletes its copy, which may hold what the image of a damaged primary lacks.
        if (Placements.coversReplicas(placement, members) && !primary.getCopy().isDamaged()) {
            List<String> keptNames = unreadCopies.listNodes();
            members.removeIf(member -> !member.equals(context.localNode())
                    && !placement.replicas().contains(member.name())
                    && !keptNames.contains(member.name()));
        }
        return members;
    }

    /** Returns whether {@code node} has the region's first failing disk, and two healthy members are in sync beside it. */
    private boolean isExcluded(NodeId node) {
        List<String> failingNodes = context.catalog().listFailingNodes();
        if (failingNodes.indexOf(node.name()) != 0) {
            return false;
        }
        List<NodeId> healthyMembers = new ArrayList<>(listSuccessors());
        if (!primary.getCopy().isDamaged()) {
            healthyMembers.add(context.localNode());
        }
        healthyMembers.removeIf(member -> failingNodes.contains(member.name())
                || context.detector().isStopping(member)
                || shortage.isFull(member));
        return healthyMembers.size() >= Placements.MIN_COPY_COUNT;
    }

    /** Two members that fail together are suspected in different ticks. The second must not outlast the first in the set. */
    private long countDependableMembers(List<NodeId> members) {
        boolean hasFailedMember = !requiredMembers.stream().allMatch(context.detector()::isAlive);
        return members.stream()
                .filter(member -> !hasFailedMember || context.detector().hasRepliedRecently(member.name()))
                .count();
    }

    private void removeIfEnoughRemain(List<NodeId> members, Predicate<NodeId> isLeaving) {
        if (members.stream().filter(isLeaving.negate()).count()
                >= Placements.getMinInSyncCount(replica.getPlacement())) {
            members.removeIf(isLeaving);
        }
    }

    /** Returns the member that should take the primary role, or null if it should stay here. */
    private @Nullable NodeId chooseSuccessor(Placement placement) {
        boolean isPreferred =
                placement.replicas().getFirst().equals(context.localNode().name());
        boolean mustHandOver = primary.getCopy().isDamaged()
                || context.detector().isLocalNodeStopping()
                || isExcluded(context.localNode());
        boolean isFull = shortage.isFull(context.localNode());
        if (!mustHandOver && !isFull && isPreferred && requestedSuccessorNames.isEmpty()) {
            return null;
        }
        List<NodeId> successors = (hasUndamagedMember() ? listSuccessors() : listLessDamagedMembers())
                .stream()
                        .filter(member -> !context.detector().isStopping(member) && !isExcluded(member))
                        .filter(member -> !context.detector().lacksCatalog(member))
                        .toList();
        if (successors.isEmpty()
                || (awaitsRejoiningSource() && !context.detector().isLocalNodeStopping())) {
            return null;
        }
        NodeId successor = successors.getFirst();
        if (mustHandOver) {
            return successor;
        }
        if (isFull) {
            List<NodeId> successorsWithSpace = successors.stream()
                    .filter(member -> !shortage.isFull(member))
                    .toList();
            if (successorsWithSpace.size() >= Placements.getMinInSyncCount(placement)) {
                return successorsWithSpace.getFirst();
            }
        }
        if (isFull || !requestedSuccessorNames.isEmpty()) {
            return successors.stream()
                    .filter(member -> requestedSuccessorNames.contains(member.name()))
                    .findFirst()
                    .orElse(null);
        }
        // A new term would abort the copies in progress, and its primary may not know of the unread blocks.
        if (!Placements.coversReplicas(placement, placement.inSync())
                || !unreadCopies.listFailingMembers().isEmpty()
                || !successor.name().equals(placement.replicas().getFirst())) {
            return null;
        }
        boolean listed = placement.replicas().contains(context.localNode().name());
        // The log of a replacement begins at its image, so the node that it has replaced could not catch up from it.
        return !listed || (isHandoverCheap(successor) && !Placements.lacksUnreadNode(placement)) ? successor : null;
    }

    private boolean isHandoverCheap(NodeId successor) {
        FollowerProgress follower = followers.get(successor);
        return follower != null
                && follower.getAgeTicks() >= PREFERRED_PRIMARY_DELAY_TICKS
                && context.getAvailableBytes(successor) >= computeJoinMarginBytes()
                && primary.getCopy().getStateMachine().mayYieldTo(successor.name())
                && primary.getCommitIndex() == primary.getLastIndex();
    }

    /** Lists the live members that are known to be undamaged, the most preferred first. */
    List<NodeId> listSuccessors() {
        Placement placement = replica.getPlacement();
        return listFollowers(follower -> placement.inSync().contains(follower.getNode())
                        && follower.hasReplied()
                        && !follower.isDamaged()
                        && !follower.needsCopy())
                .stream()
                .sorted(Placements.orderByPreference(placement))
                .toList();
    }

    /** Such a member can supply ranges that this replica lacks, and lacks none that this one could supply. */
    private List<NodeId> listLessDamagedMembers() {
        return listFollowers(follower -> primary.getCopy().isDamaged()
                && replica.getPlacement().inSync().contains(follower.getNode())
                && !follower.needsCopy()
                && follower.hasLessDamageThanPrimary());
    }

    private List<NodeId> listFollowers(Predicate<FollowerProgress> filter) {
        return followers.values().stream()
                .filter(filter)
                .map(FollowerProgress::getNode)
                .toList();
    }
}
