package dev.custody.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.LogPosition;
import dev.custody.model.Placement;
import dev.custody.storage.GroupLog;
import dev.custody.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/**
 * Checks, in a region whose placements are never rolled back, that a copy is kept only if a log comparison has passed over
 * its last entry. It reads the nodes' logs, and not the gaps that the placement records.
 */
public final class KeptCopyOracle {
    private record Comparison(UUID groupId, LogPosition winnerPosition, long term) {}

    private final Function<String, ShardStore> findStore;
    private final List<Comparison> comparisons = new ArrayList<>();
    private final List<String> needlessCopies = new ArrayList<>();

    public KeptCopyOracle(CatalogStore catalog, Function<String, ShardStore> findStore) {
        this.findStore = findStore;
        catalog.setProposalObserver(this::observeProposal);
    }

    public void checkKeptCopies() {
        assertThat(needlessCopies).as("copies that were kept without cause").isEmpty();
    }

    private Runnable observeProposal(String nodeName, Placement previous, Placement proposal) {
        UUID groupId = proposal.groupId();
        if (proposal.term() > previous.term() && !previous.inSync().contains(proposal.primary())) {
            var comparison = new Comparison(groupId, readLastPosition(nodeName, groupId), proposal.term());
            return () -> comparisons.add(comparison);
        }
        if (proposal.recovery().keptTerms().containsKey(nodeName)
                && !previous.recovery().keptTerms().containsKey(nodeName)) {
            LogPosition position = readLastPosition(nodeName, groupId);
            if (comparisons.stream()
                    .noneMatch(comparison -> comparison.groupId().equals(groupId)
                            && position.isAfter(comparison.winnerPosition())
                            && position.term() < comparison.term())) {
                return () -> needlessCopies.add("%s at %s in %s".formatted(nodeName, position, proposal));
            }
        }
        return () -> {};
    }

    private LogPosition readLastPosition(String nodeName, UUID groupId) {
        GroupLog log = findStore.apply(nodeName).openGroup(groupId).getLog();
        return new LogPosition(log.getTerm(log.getLastIndex()), log.getLastIndex());
    }
}
