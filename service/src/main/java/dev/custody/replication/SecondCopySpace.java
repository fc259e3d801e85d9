package dev.custody.replication;

import dev.custody.model.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the space for a group's second copy if no follower's volume holds an image beside its present copy. The group cannot
 * commit until then, so the oldest copy is discarded, provided that the primary and another follower both have all its entries,
 * and that the primary's copy has just been read without an error.
 */
final class SecondCopySpace {
    /** Replicas compact at different times, so an image can exceed the discarded copy. This fraction of it must be free too. */
    private static final int SLACK_DIVISOR = 10;

    private final ReplicationContext context;
    private final Replica replica;
    private final Primary primary;
    private final Collection<FollowerProgress> followers;
    private final PrimaryVerifier verifier;

    SecondCopySpace(
            ReplicationContext context, Replica replica, Primary primary, Collection<FollowerProgress> followers) {
        this.context = context;
        this.replica = replica;
        this.primary = primary;
        this.followers = followers;
        verifier = new PrimaryVerifier(context, primary.getCopy().getStore());
    }

    /**
     * Returns whether {@code follower} should discard its copy. One that has been asked counts as empty, and so remains the
     * oldest: no second copy is discarded, however late that request arrives.
     */
    boolean mayDiscardCopy(FollowerProgress follower) {
        if (primary.getCopy().isDamaged()
                || !replica.getRepairer().isIdle()
                || replica.getHoleVerifier().isPending()
                // A volume that uses its reserve would still lack that much.
                || context.getAvailableBytes(follower.getNode()) == 0
                || !followers.stream().allMatch(FollowerProgress::isStalledForSpace)) {
            return false;
        }
        List<FollowerProgress> oldestFirst = followers.stream()
                .filter(other -> !other.hasDiverged())
                .sorted(Comparator.comparingLong(FollowerProgress::getReportedIndex)
                        .thenComparingLong(other -> -context.getAvailableBytes(other.getNode())))
                .toList();
        return oldestFirst.size() > 1
                && oldestFirst.getFirst().equals(follower)
                && oldestFirst.getLast().getReportedIndex() > 0
                && verifier.tryConfirmIntact();
    }

    void close() {
        verifier.close();
    }

    /** See {@link ReplicatedLog#hasSpaceForSecondCopy}. */
    boolean hasSpaceBeside(String sourceName) {
        List<NodeId> nodes = new ArrayList<>(List.of(context.localNode()));
        followers.forEach(follower -> nodes.add(follower.getNode()));
        nodes.removeIf(node -> node.name().equals(sourceName));
        long copyBytes = primary.getCopy().getStore().estimateCopyBytes();
        boolean canDiscardCopy = nodes.size() > 1
                && followers.stream().allMatch(follower -> primary.isRequired(follower.getNode()))
                && nodes.stream().allMatch(node -> context.getAvailableBytes(node) > copyBytes / SLACK_DIVISOR);
        return canDiscardCopy || nodes.stream().anyMatch(node -> context.getAvailableBytes(node) >= copyBytes);
    }
}
