package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a restarted member may enter the ensemble. Its directory may be empty or an old copy, so it may have lost
 * transactions that it acknowledged, and a quorum that counts its vote could elect a leader without them.
 */
sealed interface Admission {
    record Wait(String reason) implements Admission {}

    /** A quorum runs without this member, which copies the leader's database and votes only afterwards. */
    record Join() implements Admission {}

    /** No member has ever logged a transaction. */
    record Bootstrap(History newest) implements Admission {}

    /** Two members of every quorum have reported, so the newest history has every commit even if one disk is old. */
    record Elect(History newest) implements Admission {}

    /** Like {@link Elect}, but on an operator's order, among the members that remain. {@code nextEpoch} starts a new generation. */
    record Recover(History newest, long nextEpoch) implements Admission {}

    default @Nullable String findWaitReason() {
        return this instanceof Wait(String reason) ? reason : null;
    }

    /** {@code reports} are those of the reachable members, this one included, all obtained since it restarted. */
    static Admission decideAdmission(Ensemble ensemble, Collection<MemberReport> reports) {
        if (reports.stream()
                        .filter(report -> report.phase() == Phase.SERVING && report.isCompatible())
                        .count()
                >= ensemble.getQuorumSize()) {
            return new Join();
        }
        List<MemberReport> electing =
                reports.stream().filter(report -> report.history() != null).toList();
        List<List<String>> orders = reports.stream()
                .map(MemberReport::recovery)
                .filter(Objects::nonNull)
                .map(MemberReport.Recovery::excludedMembers)
                .toList();
        List<History> histories = electing.stream()
                .map(report -> Objects.requireNonNull(report.history()))
                .toList();
        boolean mayElect =
                orders.isEmpty() && electing.size() >= ensemble.getComparisonSize() && !mayNewestLackLog(histories);
        String conflict = describeConflict(reports, mayElect ? Comparator.naturalOrder() : History.RECOVERY_ORDER);
        if (conflict != null) {
            return new Wait(conflict);
        }
        List<String> awaitedNames = ensemble.listNames().stream()
                .filter(name ->
                        electing.stream().noneMatch(report -> report.name().equals(name)))
                .filter(name -> orders.stream().noneMatch(excluded -> excluded.contains(name)))
                .toList();
        if (electing.size() < ensemble.getQuorumSize()) {
            return createWait(ensemble, awaitedNames);
        }
        History newest = Collections.max(histories);
        long nonEmptyCount =
                histories.stream().filter(history -> !history.isEmpty()).count();
        long completeCount = histories.stream().filter(History::isComplete).count();
        if (!orders.isEmpty() && awaitedNames.isEmpty()) {
            return new Recover(Collections.max(histories, History.RECOVERY_ORDER), newest.getNextGenerationEpoch());
        } else if (electing.size() >= ensemble.getComparisonSize()
                && completeCount >= ensemble.getQuorumSize()
                && !mayNewestLackLog(histories)) {
            return new Elect(newest);
        } else if (!awaitedNames.isEmpty()) {
            return createWait(ensemble, awaitedNames);
        } else if (nonEmptyCount == 0) {
            // A new region would replace the databases that were set aside, and the nodes would refuse it.
            return groupByRegion(reports).isEmpty()
                    ? new Bootstrap(newest)
                    : new Wait(
                            "no member has a usable database, although %s hold the region's data; each member's log names the cause, and zookeeper/previous has the database that it set aside"
                                    .formatted(groupByRegion(reports)
                                            .values()
                                            .iterator()
                                            .next()));
        } else if (completeCount >= ensemble.getQuorumSize()) {
            return new Wait(
                    "member %s has the highest epoch but not the highest zxid, so it may have lost its log; run `custody region recover --region %s`"
                            .formatted(electing.get(histories.indexOf(newest)).name(), ensemble.region()));
        }
        return new Wait(
                "only %d of %d members have data with an intact log, which may lack commits; run `custody region recover --region %s`"
                        .formatted(completeCount, ensemble.members().size(), ensemble.region()));
    }

    /**
     * A member that has lost its log keeps its epoch. A higher zxid in an older epoch is therefore known to be uncommitted only if
     * no other member of the newest epoch is empty or damaged. A majority with higher zxids suggests a damaged epoch.
     */
    private static boolean mayNewestLackLog(List<History> histories) {
        History newest = Collections.max(histories);
        long longerCount = histories.stream()
                .filter(history -> history.zxid() > newest.zxid())
                .count();
        return 2 * longerCount > histories.size()
                || (longerCount > 0
                        && histories.stream()
                                .anyMatch(history -> !history.isComplete()
                                        || (history.epoch() == newest.epoch() && history.zxid() != newest.zxid())));
    }

    /** Returns the region ID of a serving member or of a majority, or null if there is neither. */
    static @Nullable UUID findEstablishedRegion(Ensemble ensemble, Collection<MemberReport> reports) {
        Map<UUID, List<String>> namesByRegion = groupByRegion(reports);
        for (MemberReport report : reports) {
            UUID regionId = report.regionId();
            if (regionId != null
                    && (report.phase() == Phase.SERVING
                            || namesByRegion.getOrDefault(regionId, List.of()).size() >= ensemble.getQuorumSize())) {
                return regionId;
            }
        }
        return null;
    }

    /** Returns why these members must hold no election, even on an operator's order, or null if they may. */
    static @Nullable String describeConflict(Collection<MemberReport> reports, Comparator<History> order) {
        List<String> outdatedNames = reports.stream()
                .filter(report -> !report.isCompatible())
                .map(MemberReport::name)
                .toList();
        if (!outdatedNames.isEmpty()) {
            return "members %s run a release with an older protocol, which cannot share a region with this one; stop and upgrade them"
                    .formatted(outdatedNames);
        }
        Map<UUID, List<String>> namesByRegion = groupByRegion(reports);
        return namesByRegion.size() > 1
                ? "the members' data directories belong to different regions, by region_id: %s; stop the members that have an outdated one"
                        .formatted(namesByRegion)
                : describeRecoveryConflict(reports, order);
    }

    /** Nothing orders two recoveries of which neither knew the other. Even a majority may include an old disk. */
    private static @Nullable String describeRecoveryConflict(
            Collection<MemberReport> reports, Comparator<History> order) {
        Map<String, History> historiesByName = new TreeMap<>();
        for (MemberReport report : reports) {
            if (report.history() != null) {
                historiesByName.put(report.name(), report.history());
            }
        }
        History newest = historiesByName.values().stream().max(order).orElse(History.NONE);
        if (historiesByName.values().stream().allMatch(newest::includesRecoveriesOf)) {
            return null;
        }
        Map<List<String>, List<String>> namesByRecoveries = new LinkedHashMap<>();
        historiesByName.forEach((name, history) -> namesByRecoveries
                .computeIfAbsent(history.recoveryIds(), _ -> new ArrayList<>())
                .add(name));
        return "the members hold the configurations of different region recoveries: %s; stop those that the latest recovery gave up, move the directory zookeeper out of their data_directory, and start them again"
                .formatted(namesByRecoveries.values());
    }

    private static Map<UUID, List<String>> groupByRegion(Collection<MemberReport> reports) {
        Map<UUID, List<String>> namesByRegion = new TreeMap<>();
        for (MemberReport report : reports) {
            if (report.regionId() != null) {
                namesByRegion
                        .computeIfAbsent(report.regionId(), _ -> new ArrayList<>())
                        .add(report.name());
            }
        }
        return namesByRegion;
    }

    private static Wait createWait(Ensemble ensemble, List<String> awaitedNames) {
        return new Wait(
                "waiting for members %s; start them or, if they are permanently lost, run `custody region recover --region %s`"
                        .formatted(awaitedNames, ensemble.region()));
    }
}
