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

/** Runs fio's NBD engine, which does not support TLS. */
final class Fio implements LoadGenerator {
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

    @Override
    public void fillDisks(List<Target> targets, long byteCount) throws IOException {
        runJobs(Pattern.FILL, targets, Duration.ZERO, List.of("--size=" + byteCount));
    }

    @Override
    public void verifyDisks(List<Target> targets) throws IOException {
        List<String> options = new ArrayList<>(CHECKSUM_OPTIONS);
        options.add("--verify_fatal=1");
        runJobs(Pattern.VERIFICATION, targets, Duration.ZERO, options);
    }

    @Override
    public Throughput runPattern(Pattern pattern, List<Target> targets, Duration runtime) throws IOException {
        return runJobs(pattern, targets, runtime, List.of());
    }

    /** Makes one pass if {@code runtime} is zero. */
    private Throughput runJobs(Pattern pattern, List<Target> targets, Duration runtime, List<String> extraOptions)
            throws IOException {
        Path directory = Files.createTempDirectory(workDirectory, "fio-");
        runProcess(buildCommand(pattern, targets, runtime, extraOptions), directory, runtime.plus(timeout));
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
                sumRateLogs(directory, targets.size(), runtime));
    }

    private static List<String> buildCommand(
            Pattern pattern, List<Target> targets, Duration runtime, List<String> extraOptions) {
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
                "--rw=" + (pattern.order() == Pattern.Order.SEQUENTIAL ? "" : "rand")
                        + (pattern.isWrite() ? "write" : "read"),
                "--bs=" + pattern.requestBytes(),
                "--iodepth=" + pattern.queueDepth()));
        command.addAll(extraOptions);
        if (pattern.order() == Pattern.Order.ZIPF) {
            command.add("--random_distribution=zipf:" + Pattern.ZIPF_EXPONENT);
        }
        if (pattern.maxRequestsPerSecond() > 0) {
            command.add("--rate_iops=" + pattern.maxRequestsPerSecond());
        }
        if (!runtime.isZero()) {
            command.addAll(List.of("--time_based", "--runtime=" + runtime.toSeconds()));
        }
        if (pattern.isWrite()) {
            command.addAll(CHECKSUM_OPTIONS);
            command.add("--do_verify=0");
        }
        targets.forEach(target -> command.addAll(
                List.of("--name=disk", "--uri=%s/%s".formatted(target.gateway(), target.formatExportName()))));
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
