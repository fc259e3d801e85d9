package dev.custody.lab.bench.write;

import dev.custody.cli.Table;
import java.util.List;

/** The result of {@code custody bench write}. There is none after a client error or wrong data. */
record WriteReport(WriteParameters parameters, List<RunResult> runs) {
    String formatText() {
        var table = new Table(
                "CONDITION",
                "ROW",
                "IOPS",
                "MB/S",
                "P50 MS",
                "P99 MS",
                "MAX MS",
                "SLOWEST SECOND",
                "CPU S/1000",
                "AMPLIFICATION",
                "FAILOVERS");
        for (RunResult run : runs) {
            table.addRow(
                    run.condition(),
                    run.row() + " " + run.variant(),
                    run.client().iops(),
                    Math.round(run.client().mbPerSecond()),
                    run.client().p50Ms(),
                    run.client().p99Ms(),
                    run.client().maxMs(),
                    run.slowestSecondToMedian(),
                    run.cpuSecondsPerThousand(),
                    run.amplification(),
                    run.failoverCount());
        }
        return table.formatRows();
    }
}
