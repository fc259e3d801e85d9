package dev.custody.cli.report;

import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Breach;
import dev.custody.model.RpoHistory.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's compliance within a window, from both regions' histories. A breach in either region counts, and a time that
 * neither has recorded is unknown.
 *
 * @param rposMillis the RPOs that applied in the recorded time, ascending; empty if any of them is unknown
 * @param recorded like {@code breaches}: sorted, disjoint, and within the window
 */
public record RpoCompliance(
        String group, List<Long> rposMillis, Period window, List<Period> recorded, List<Breach> breaches) {
    public static RpoCompliance mergeHistories(String group, Period window, List<RpoHistory> histories) {
        List<Breach> breaches = new ArrayList<>();
        histories.stream()
                .flatMap(history -> history.breaches().stream())
                .filter(breach ->
                        breach.endMillis() > window.startMillis() && breach.startMillis() < window.endMillis())
                .map(breach -> new Breach(
                        Math.max(breach.startMillis(), window.startMillis()),
                        Math.min(breach.endMillis(), window.endMillis()),
                        breach.maxAgeMillis(),
                        breach.rpoMillis(),
                        breach.causes(),
                        breach.mergedCount()))
                .sorted(Comparator.comparingLong(Breach::startMillis))
                .forEach(breach -> breaches.add(
                        breaches.isEmpty() || breaches.getLast().endMillis() < breach.startMillis()
                                ? breach
                                : breaches.removeLast().mergeWith(breach)));
        List<Period> recorded = new ArrayList<>();
        Stream.concat(
                        histories.stream().flatMap(history -> history.recorded().stream()),
                        breaches.stream().map(breach -> new Period(breach.startMillis(), breach.endMillis())))
                .map(period -> new Period(
                        Math.max(period.startMillis(), window.startMillis()),
                        Math.min(period.endMillis(), window.endMillis())))
                .filter(period -> period.measureMillis() > 0)
                .sorted(Comparator.comparingLong(Period::startMillis))
                .forEach(period -> {
                    Period previous = recorded.isEmpty() || recorded.getLast().endMillis() < period.startMillis()
                            ? period
                            : recorded.removeLast();
                    recorded.add(
                            new Period(previous.startMillis(), Math.max(previous.endMillis(), period.endMillis())));
                });
        return new RpoCompliance(group, listRpos(window, histories), window, recorded, breaches);
    }

    private static List<Long> listRpos(Period window, List<RpoHistory> histories) {
        List<@Nullable Long> rposMillis = histories.stream()
                .flatMap(history -> history.recorded().stream())
                .filter(period ->
                        period.endMillis() > window.startMillis() && period.startMillis() < window.endMillis())
                .<@Nullable Long>map(Period::rpoMillis)
                .distinct()
                .toList();
        return rposMillis.stream().anyMatch(Objects::isNull)
                ? List.of()
                : rposMillis.stream().filter(Objects::nonNull).sorted().toList();
    }

    public long measureBreachMillis() {
        return breaches.stream()
                .mapToLong(breach -> breach.endMillis() - breach.startMillis())
                .sum();
    }

    public long measureUnknownMillis() {
        return window.measureMillis()
                - recorded.stream().mapToLong(Period::measureMillis).sum();
    }

    public long measureWithinMillis() {
        return window.measureMillis() - measureUnknownMillis() - measureBreachMillis();
    }

    /** Rounded down, so that only a window without a breach or a gap has 100. */
    public double computeWithinPercent() {
        return Math.floorDiv(measureWithinMillis() * 100_000, window.measureMillis()) / 1000.0;
    }

    public int countBreaches() {
        return breaches.stream().mapToInt(Breach::mergedCount).sum();
    }
}
