package dev.custody.control.ensemble;

import dev.custody.control.ensemble.MemberReport.Phase;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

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

    /** All members have reported, so a leader with the newest history has every transaction that any disk holds. */
    record Elect(History newest) implements Admission {}

    /** Like {@link Elect}, but on an operator's order, among the members that remain. */
    record Recover(History newest) implements Admission {}

    /** {@code reports} are those of the reachable members, this one included, all obtained since it restarted. */
    static Admission decideAdmission(Ensemble ensemble, Collection<MemberReport> reports) {
        if (reports.stream().filter(report -> report.phase() == Phase.SERVING).count() >= ensemble.getQuorumSize()) {
            return new Join();
        }
        List<MemberReport> electing =
                reports.stream().filter(report -> report.history() != null).toList();
        List<List<String>> orders = reports.stream()
                .map(MemberReport::recovery)
                .filter(Objects::nonNull)
                .map(MemberReport.Recovery::excludedMembers)
                .toList();
        List<String> awaitedNames = ensemble.listNames().stream()
                .filter(name ->
                        electing.stream().noneMatch(report -> report.name().equals(name)))
                .filter(name -> orders.stream().noneMatch(excluded -> excluded.contains(name)))
                .toList();
        if (!awaitedNames.isEmpty() || electing.size() < ensemble.getQuorumSize()) {
            return new Wait("waiting for members %s; if one is permanently lost, run `custody region recover`"
                    .formatted(awaitedNames));
        }
        List<History> histories = electing.stream()
                .map(report -> Objects.requireNonNull(report.history()))
                .toList();
        History newest = Collections.max(histories);
        long nonEmptyCount =
                histories.stream().filter(history -> !history.isEmpty()).count();
        if (!orders.isEmpty()) {
            return new Recover(newest);
        } else if (nonEmptyCount == 0) {
            return new Bootstrap(newest);
        } else if (nonEmptyCount < ensemble.getQuorumSize()) {
            return new Wait("only %d of %d members have data, which may lack commits; run `custody region recover`"
                    .formatted(nonEmptyCount, ensemble.members().size()));
        }
        return new Elect(newest);
    }
}
