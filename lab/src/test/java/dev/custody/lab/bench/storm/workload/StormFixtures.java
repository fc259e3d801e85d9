package dev.custody.lab.bench.storm.workload;

import dev.custody.model.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/** Small storms for tests. */
public final class StormFixtures {
    static final long MIRRORED_BYTES = 8 << 20;
    static final long SURVIVOR_BYTES = 4 << 20;
    static final long LOSER_BYTES = 2 << 20;

    private StormFixtures() {}

    /** {@code options} are those of {@code bench storm}, and override the small defaults. */
    public static WorkloadGenerator createGenerator(String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                "--mirrored-bytes=" + MIRRORED_BYTES,
                "--survivor-bytes=" + SURVIVOR_BYTES,
                "--loser-bytes=" + LOSER_BYTES,
                "--survivor=both"));
        arguments.addAll(List.of(options));
        StormOptions stormOptions = new StormOptions();
        new CommandLine(stormOptions)
                .registerConverter(Duration.class, Units::parseDuration)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .parseArgs(arguments.toArray(String[]::new));
        return new WorkloadGenerator(stormOptions.collectParameters());
    }
}
