package dev.custody.lab.bench.write;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs fio's NBD engine, with one job for each export. Every block that it writes is incompressible and carries its
 * offset and a checksum, which {@link #verifyDisks} checks.
 */
final class Fio {
    /** An access pattern, as fio's options. */
    record Pattern(String mode, String blockSize, int queueDepth, List<String> extraOptions) {
        Pattern(String mode, String blockSize, int queueDepth, String... extraOptions) {
            this(mode, blockSize, queueDepth, List.of(extraOptions));
        }

        boolean isWrite() {
            return mode.endsWith("write");
        }
    }

    private static final List<String> CHECKSUM_OPTIONS =
            List.of("--verify=crc32c", "--verify_interval=4k", "--verify_state_save=0");

    private final Path workDirectory;
    private final Duration timeout;

    /** {@code timeout} limits how long fio may outlast its runtime. */
    Fio(Path workDirectory, Duration timeout) {
        this.workDirectory = workDirectory;
        this.timeout = timeout;
    }

    static void checkInstalled() throws IOException {
        try {
            new ProcessBuilder("fio", "--version")
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException exception) {
            throw new IOException("cannot run fio; install it with its NBD engine, as in Debian's package", exception);
        }
    }

    /** Writes the first {@code byteCount} bytes of each export once. */
    void fillDisks(List<String> exportUrls, long byteCount) throws IOException {
        runJobs(new Pattern("write", "1m", 4, "--size=" + byteCount), exportUrls, Duration.ZERO);
    }

    /** Throws if any block has a wrong offset or checksum. */
    void verifyDisks(List<String> exportUrls) throws IOException {
        List<String> options = new ArrayList<>(CHECKSUM_OPTIONS);
        options.add("--verify_fatal=1");
        runJobs(new Pattern("read", "1m", 4, options), exportUrls, Duration.ZERO);
    }

    /** Repeats the pattern for {@code runtime}, or makes one pass if that is zero. Throws after any I/O error. */
    Throughput runJobs(Pattern pattern, List<String> exportUrls, Duration runtime) throws IOException {
        Path directory = Files.createTempDirectory(workDirectory, "fio-");
        runProcess(buildCommand(pattern, exportUrls, runtime), directory, runtime.plus(timeout));
        String output = Files.readString(directory.resolve("result.json"));
        // The NBD engine prints a line for each connection before the document.
        JsonNode statistics = Json.MAPPER
                .readTree(output.substring(output.indexOf('{')))
                .requiredAt("/jobs/0/" + (pattern.isWrite() ? "write" : "read"));
        JsonNode percentiles = statistics.requiredAt("/lat_ns/percentile");
        return new Throughput(
                statistics.required("total_ios").asLong(),
                pattern.isWrite() ? statistics.required("io_bytes").asLong() : 0,
                Math.round(statistics.required("iops").asDouble()),
                Throughput.computeRatio(statistics.required("bw_bytes").asDouble(), 1e6),
                Throughput.toMillis(percentiles.required("50.000000").asLong()),
                Throughput.toMillis(percentiles.required("99.000000").asLong()),
                Throughput.toMillis(statistics.requiredAt("/lat_ns/max").asLong()),
                sumRateLogs(directory, exportUrls.size(), runtime));
    }

    private static List<String> buildCommand(Pattern pattern, List<String> exportUrls, Duration runtime) {
        List<String> command = new ArrayList<>(List.of(
                "fio",
                "--output-format=json",
                "--output=result.json",
                "--ioengine=nbd",
                "--group_reporting",
                "--norandommap",
                "--randrepeat=0",
                "--lat_percentiles=1",
                "--write_iops_log=rate",
                "--log_avg_msec=1000",
                "--rw=" + pattern.mode(),
                "--bs=" + pattern.blockSize(),
                "--iodepth=" + pattern.queueDepth()));
        command.addAll(pattern.extraOptions());
        if (!runtime.isZero()) {
            command.addAll(List.of("--time_based", "--runtime=" + runtime.toSeconds()));
        }
        if (pattern.isWrite()) {
            command.addAll(CHECKSUM_OPTIONS);
            command.add("--do_verify=0");
        }
        exportUrls.forEach(url -> command.addAll(List.of("--name=disk", "--uri=" + url)));
        return command;
    }

    private static void runProcess(List<String> command, Path directory, Duration timeout) throws IOException {
        Path errorFile = directory.resolve("errors.txt");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(errorFile.toFile())
                .start();
        try {
            if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("timeout=%s expired: %s".formatted(timeout, String.join(" ", command)));
            }
            if (process.exitValue() != 0) {
                throw new IOException("%s failed with exit code %d:%n%.2000s"
                        .formatted(String.join(" ", command), process.exitValue(), Files.readString(errorFile)));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for fio");
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
    }

    /** A line is "milliseconds, requests, ...". A second without any has no line, and the last may have none. */
    private static List<Long> sumRateLogs(Path directory, int jobCount, Duration runtime) throws IOException {
        long[] requestCounts = new long[(int) Math.max(0, runtime.toSeconds() - 1)];
        for (int jobNumber = 1; jobNumber <= jobCount && requestCounts.length > 0; jobNumber++) {
            for (String line : Files.readAllLines(directory.resolve("rate_iops.%d.log".formatted(jobNumber)))) {
                String[] fields = line.split(", ", -1);
                long millis = Long.parseLong(fields[0]);
                int secondIndex = (int) Math.max(0, Math.round(millis / 1000.0) - 1);
                if (secondIndex < requestCounts.length) {
                    requestCounts[secondIndex] += Long.parseLong(fields[1]);
                }
            }
        }
        return Arrays.stream(requestCounts).boxed().toList();
    }
}
