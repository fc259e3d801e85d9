package dev.custody.lab.bench.fleet;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The output of {@code bench fleet}.
 *
 * @param growth each figure of the last fleet divided by that of the first; empty for a single fleet
 */
record FleetReport(List<FleetRun.Result> fleets, Map<String, Double> growth) {
    private record Figure(String name, ToDoubleFunction<FleetRun.Result> getter) {}

    private static final List<Figure> FIGURES = List.of(
            new Figure("group_count", FleetRun.Result::groupCount),
            new Figure("create_seconds", FleetRun.Result::createSeconds),
            new Figure("list_api_seconds", FleetRun.Result::listApiSeconds),
            new Figure("list_cli_seconds", FleetRun.Result::listCliSeconds),
            new Figure(
                    "max_idle_cpu_percent",
                    fleet -> fleet.idleCpuPercents().stream().reduce(0.0, Math::max)),
            new Figure("max_status_seconds", fleet -> fleet.whileWriting().statusSeconds()),
            new Figure("max_descriptor_count", fleet -> fleet.whileWriting().descriptorCount()),
            new Figure("small_takeover_seconds", fleet -> fleet.smallSplit().takeoverSeconds()),
            new Figure("small_stand_down_seconds", fleet -> fleet.smallSplit().standDownSeconds()),
            new Figure("large_takeover_seconds", fleet -> fleet.largeSplit().takeoverSeconds()),
            new Figure("large_stand_down_seconds", fleet -> fleet.largeSplit().standDownSeconds()),
            new Figure("restart_ready_seconds", fleet -> fleet.restart().readySeconds()),
            new Figure("restart_in_sync_seconds", fleet -> fleet.restart().inSyncSeconds()),
            new Figure("stop_stall_seconds", fleet -> fleet.plannedRestart().stopStallSeconds()),
            new Figure("start_stall_seconds", fleet -> fleet.plannedRestart().startStallSeconds()),
            new Figure("peak_resident_mib", fleet -> fleet.peakResidentBytes() >> 20));

    static FleetReport compareFleets(List<FleetRun.Result> fleets) {
        Map<String, Double> growth = new LinkedHashMap<>();
        for (Figure figure : FIGURES) {
            double firstValue = figure.getter().applyAsDouble(fleets.getFirst());
            if (fleets.size() > 1 && firstValue > 0) {
                growth.put(
                        figure.name(),
                        Math.round(100 * figure.getter().applyAsDouble(fleets.getLast()) / firstValue) / 100.0);
            }
        }
        return new FleetReport(fleets, growth);
    }

    String formatText() {
        StringBuilder text = new StringBuilder();
        for (Figure figure : FIGURES) {
            text.append("%-26s".formatted(figure.name()));
            fleets.forEach(fleet -> text.append(
                    String.format(Locale.ROOT, "%12.2f", figure.getter().applyAsDouble(fleet))));
            text.append(growth.containsKey(figure.name()) ? "   x " + growth.get(figure.name()) + "\n" : "\n");
        }
        return text.toString();
    }
}
