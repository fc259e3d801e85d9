package dev.custody.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a placement that protects copies which a recovery may have passed over. See docs/internals/replication.md.
 *
 * @param generation the number of the latest {@code region recover} that the placement accounts for
 * @param phase what the next log comparison must do
 * @param acceptedPosition the end of the log from which a recovery continues, until two members hold it
 * @param gaps the positions that the history provably lacks or no longer records. The latest log comparison is the last
 * @param keptTerms the term of each node whose copy is kept, because it may be the only holder of committed entries
 * @param abandonedTerms for each node, the term below which an operator has given up its entries
 * @param unreadNodes the former replicas that were absent or could not read a lost block, and may have its only intact copy. It
 *     is null if there is none, and below feature level 2
 */
public record RecoveryState(
        @Stored("generation") long generation,
        @Stored("phase") Phase phase,
        @Stored("acceptedPosition") @Nullable LogPosition acceptedPosition,
        @Stored("gaps") List<Gap> gaps,
        @Stored("keptTerms") Map<String, Long> keptTerms,
        @Stored("abandonedTerms") Map<String, Long> abandonedTerms,
        @Stored("unreadNodes") @Nullable List<String> unreadNodes) {
    public static final RecoveryState NONE =
            new RecoveryState(0, Phase.NORMAL, null, List.of(), Map.of(), Map.of(), null);

    /** The recovery that awaits a log comparison. */
    public enum Phase {
        @Stored("NORMAL")
        NORMAL,
        /** The in-sync set may be outdated, so every storage node must report its copy. */
        @Stored("REGION_RECOVERED")
        REGION_RECOVERED,
        /** Like {@code REGION_RECOVERED}, for a group placed after another has resumed. It waits only briefly for silent nodes. */
        @Stored("CREATED_AFTER_RECOVERY")
        CREATED_AFTER_RECOVERY,
        /** An operator has chosen the members. */
        @Stored("GROUP_RECOVERED")
        GROUP_RECOVERED
    }

    /**
     * A log comparison continued from {@code lastPosition} in {@code resumedTerm}, so the history has no entry in between.
     *
     * @param followsRecovery false if every in-sync member took part, in which case such an entry was never committed
     *     unless all their disks, or the placement, were rolled back
     */
    public record Gap(
            @Stored("lastPosition") LogPosition lastPosition,
            @Stored("resumedTerm") long resumedTerm,
            @Stored("followsRecovery") boolean followsRecovery) {
        public boolean containsPosition(LogPosition position) {
            return position.isAfter(lastPosition) && position.term() < resumedTerm;
        }

        private Gap mergeWith(Gap next) {
            return new Gap(
                    lastPosition.isAfter(next.lastPosition) ? next.lastPosition : lastPosition,
                    next.resumedTerm,
                    followsRecovery || next.followsRecovery);
        }
    }

    public boolean awaitsAllNodes() {
        return phase == Phase.REGION_RECOVERED || phase == Phase.CREATED_AFTER_RECOVERY;
    }

    public RecoveryState startGeneration(long newGeneration) {
        return new RecoveryState(
                newGeneration, Phase.REGION_RECOVERED, acceptedPosition, gaps, keptTerms, abandonedTerms, unreadNodes);
    }

    public RecoveryState withPhase(Phase newPhase) {
        return new RecoveryState(generation, newPhase, acceptedPosition, gaps, keptTerms, abandonedTerms, unreadNodes);
    }

    public RecoveryState withAcceptedPosition(@Nullable LogPosition position) {
        return new RecoveryState(generation, phase, position, gaps, keptTerms, abandonedTerms, unreadNodes);
    }

    public RecoveryState keepCopy(String nodeName, long term) {
        Map<String, Long> kept = new TreeMap<>(keptTerms);
        kept.put(nodeName, term);
        return new RecoveryState(generation, phase, acceptedPosition, gaps, kept, abandonedTerms, unreadNodes);
    }

    public RecoveryState forgetCopy(String nodeName) {
        Map<String, Long> kept = new TreeMap<>(keptTerms);
        kept.remove(nodeName);
        return new RecoveryState(generation, phase, acceptedPosition, gaps, kept, abandonedTerms, unreadNodes);
    }

    public RecoveryState abandonCopies(Collection<String> nodeNames, long term) {
        Map<String, Long> kept = new TreeMap<>(keptTerms);
        Map<String, Long> abandoned = new TreeMap<>(abandonedTerms);
        for (String nodeName : nodeNames) {
            kept.remove(nodeName);
            abandoned.put(nodeName, term);
        }
        return new RecoveryState(generation, phase, acceptedPosition, gaps, kept, abandoned, unreadNodes)
                .withUnreadNodes(listUnreadNodes().stream()
                        .filter(name -> !nodeNames.contains(name))
                        .toList());
    }

    public List<String> listUnreadNodes() {
        return unreadNodes == null ? List.of() : unreadNodes;
    }

    public RecoveryState withUnreadNodes(List<String> nodeNames) {
        return new RecoveryState(
                generation,
                phase,
                acceptedPosition,
                gaps,
                keptTerms,
                abandonedTerms,
                nodeNames.isEmpty() ? null : nodeNames);
    }

    public boolean hasGapAt(LogPosition position) {
        return gaps.stream().anyMatch(gap -> gap.containsPosition(position));
    }

    /** Prefers the gaps that a comparison's winner has stored, because the placement may have forgotten its history. */
    public RecoveryState adoptGaps(List<Gap> winnerGaps) {
        long lastTerm = winnerGaps.stream().mapToLong(Gap::resumedTerm).max().orElse(0);
        return withGaps(Stream.concat(winnerGaps.stream(), gaps.stream().filter(gap -> gap.resumedTerm() > lastTerm))
                .toList());
    }

    /** Records that the history has no term between {@code lastTerm} and {@code resumedTerm}. */
    public RecoveryState skipTerms(long lastTerm, long resumedTerm) {
        var gap = new Gap(new LogPosition(lastTerm, Long.MAX_VALUE), resumedTerm, true);
        return withGaps(Stream.concat(Stream.of(gap), gaps.stream()).toList());
    }

    /**
     * Records that the log of {@code winnerName}, which ends at {@code lastPosition}, is the history from now on. Above
     * {@code maxGapCount} the oldest gaps are merged, so a copy that ends between them is kept.
     */
    public RecoveryState recordComparison(
            String winnerName, LogPosition lastPosition, long resumedTerm, int maxGapCount) {
        Predicate<Gap> isSuperseded = gap -> gap.resumedTerm() > lastPosition.term();
        boolean followsRecovery =
                phase != Phase.NORMAL || gaps.stream().filter(isSuperseded).anyMatch(Gap::followsRecovery);
        List<Gap> newGaps = new ArrayList<>(gaps);
        newGaps.removeIf(isSuperseded);
        newGaps.sort(Comparator.comparingLong(Gap::resumedTerm));
        newGaps.add(new Gap(lastPosition, resumedTerm, followsRecovery));
        while (newGaps.size() > maxGapCount) {
            Gap oldest = newGaps.removeFirst();
            newGaps.set(0, oldest.mergeWith(newGaps.getFirst()));
        }
        return withGaps(newGaps).withPhase(Phase.NORMAL).forgetCopy(winnerName);
    }

    private RecoveryState withGaps(List<Gap> newGaps) {
        return new RecoveryState(generation, phase, acceptedPosition, newGaps, keptTerms, abandonedTerms, unreadNodes);
    }
}
