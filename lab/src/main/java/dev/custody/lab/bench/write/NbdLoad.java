package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A load of {@link CheckedBlocks} that verifies every read. Unlike fio, it supports TLS and thousands of clients. */
final class NbdLoad implements LoadGenerator {
    private static final int CONNECT_CONCURRENCY = 32;
    private static final int FILL_CONCURRENCY = 16;

    /** A request that is not sent before {@code dueNanos} after the start. */
    record TimedRequest(BlockRequest request, long dueNanos) {}

    /** {@code requestSource} is given the disk's size in bytes. */
    record Job(Target target, int queueDepth, LongFunction<Stream<TimedRequest>> requestSource) {}

    private record OpenJob(Job job, NbdClient client) {}

    private final Duration timeout;

    NbdLoad(Duration timeout) {
        this.timeout = timeout;
    }

    @Override
    public void fillDisks(List<Target> targets, long byteCount) throws IOException {
        passOverDisks(Pattern.FILL, targets, byteCount);
    }

    @Override
    public void verifyDisks(List<Target> targets) throws IOException {
        passOverDisks(Pattern.VERIFICATION, targets, Long.MAX_VALUE);
    }

    @Override
    public Throughput runPattern(Pattern pattern, List<Target> targets, Duration runtime) throws IOException {
        List<Job> jobs = targets.stream()
                .map(target -> new Job(target, pattern.queueDepth(), diskBytes -> generateRequests(pattern, diskBytes)))
                .toList();
        return runJobs(jobs, runtime, () -> {});
    }

    /** Connects all clients, runs {@code onStart}, and then runs the jobs until {@code runtime} has passed. */
    Throughput runJobs(List<Job> jobs, Duration runtime, ParallelTasks.Action onStart) throws IOException {
        Queue<OpenJob> openJobs = new ConcurrentLinkedQueue<>();
        try {
            ParallelTasks.runForEach(
                    jobs, CONNECT_CONCURRENCY, job -> openJobs.add(new OpenJob(job, connectClient(job.target()))));
            onStart.runAction();
            var recorder = new ThroughputRecorder();
            ParallelTasks.runForEach(
                    openJobs, jobs.size(), open -> sendRequests(open.job(), open.client(), recorder, runtime));
            return recorder.summarizeRun(runtime);
        } finally {
            for (OpenJob open : openJobs) {
                open.client().close();
            }
        }
    }

    private void passOverDisks(Pattern pattern, List<Target> targets, long maxBytes) throws IOException {
        LongFunction<Stream<TimedRequest>> onePass = diskBytes ->
                generateRequests(pattern, diskBytes).limit(Math.min(diskBytes, maxBytes) / pattern.requestBytes());
        ParallelTasks.runForEach(targets, FILL_CONCURRENCY, target -> {
            try (NbdClient client = connectClient(target)) {
                var job = new Job(target, pattern.queueDepth(), onePass);
                sendRequests(job, client, new ThroughputRecorder(), Duration.ofNanos(Long.MAX_VALUE));
            }
        });
    }

    private NbdClient connectClient(Target target) throws IOException {
        return NbdClient.connect(target.gateway(), target.formatExportName(), timeout);
    }

    private static Stream<TimedRequest> generateRequests(Pattern pattern, long diskBytes) {
        var random = new SplittableRandom();
        long slotCount = diskBytes / pattern.requestBytes();
        int sectorCount = pattern.requestBytes() / SECTOR_BYTES;
        long intervalNanos = pattern.maxRequestsPerSecond() == 0 ? 0 : 1_000_000_000 / pattern.maxRequestsPerSecond();
        return LongStream.iterate(0, index -> index + 1).mapToObj(index -> {
            long slotIndex = switch (pattern.order()) {
                case SEQUENTIAL -> index % slotCount;
                case UNIFORM -> random.nextLong(slotCount);
                case ZIPF -> drawZipfIndex(random, slotCount);
            };
            return new TimedRequest(
                    new BlockRequest(pattern.isWrite(), slotIndex * sectorCount, sectorCount), index * intervalNanos);
        });
    }

    /** Inverts the distribution function of the continuous power law. */
    private static long drawZipfIndex(RandomGenerator random, long count) {
        double power = 1 - Pattern.ZIPF_EXPONENT;
        double rank = Math.pow(1 + random.nextDouble() * (Math.pow(count + 1.0, power) - 1), 1 / power);
        return Math.clamp((long) rank - 1, 0, count - 1);
    }

    private static void sendRequests(Job job, NbdClient client, ThroughputRecorder recorder, Duration runtime)
            throws IOException {
        var random = new SplittableRandom();
        String exportName = job.target().formatExportName();
        Queue<CompletableFuture<?>> replies = new ArrayDeque<>();
        for (var requests = job.requestSource().apply(client.getSizeBytes()).iterator(); requests.hasNext(); ) {
            TimedRequest next = requests.next();
            if (replies.size() == job.queueDepth()) {
                client.awaitReply(replies.remove());
            }
            if (Math.max(next.dueNanos(), recorder.getElapsedNanos()) >= runtime.toNanos()) {
                break;
            }
            while (recorder.getElapsedNanos() < next.dueNanos()
                    && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(next.dueNanos() - recorder.getElapsedNanos());
            }
            replies.add(sendRequest(client, exportName, next.request(), random, recorder));
        }
        for (CompletableFuture<?> reply : replies) {
            client.awaitReply(reply);
        }
    }

    private static CompletableFuture<?> sendRequest(
            NbdClient client,
            String exportName,
            BlockRequest request,
            RandomGenerator random,
            ThroughputRecorder recorder) {
        long offset = request.firstSector() * SECTOR_BYTES;
        int byteCount = request.sectorCount() * SECTOR_BYTES;
        if (request.write()) {
            byte[] data = CheckedBlocks.generateBlocks(exportName, offset, byteCount, random);
            long startNanos = recorder.getElapsedNanos();
            return client.writeAsync(offset, data).thenRun(() -> recorder.recordRequest(request, startNanos));
        }
        long startNanos = recorder.getElapsedNanos();
        return client.readAsync(offset, byteCount).thenAccept(data -> {
            recorder.recordRequest(request, startNanos);
            if (!CheckedBlocks.isIntact(exportName, offset, data)) {
                throw new IllegalStateException("export=%s returned wrong data for %s".formatted(exportName, request));
            }
        });
    }
}
