package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** Sends requests to one disk, and compares every read with a model. Unlike fio, it detects a lost overwrite. */
final class Replay {
    private static final int MAX_ZEROED_BYTES = 1 << 30;
    private static final int VERIFICATION_QUEUE_DEPTH = 32;

    private record Completion(byte[] readData, long latencyNanos) {}

    private record SentRequest(BlockRequest request, CompletableFuture<Completion> reply) {}

    private final URI gateway;
    private final String exportName;
    private final Iterator<BlockRequest> requests;
    private final DiskModel model = new DiskModel();
    private final LongStream.Builder latenciesNanos = LongStream.builder();
    private long writtenBytes;
    private long readBytes;

    Replay(URI gateway, String exportName, Iterator<BlockRequest> requests) {
        this.gateway = gateway;
        this.exportName = exportName;
        this.requests = requests;
    }

    /** Zeroes the disks, and then runs the replays concurrently. */
    static Throughput runReplays(List<Replay> replays, int queueDepth) throws IOException {
        ParallelTasks.runForEach(replays, replays.size(), Replay::zeroDisk);
        long startNanos = System.nanoTime();
        ParallelTasks.runForEach(replays, replays.size(), replay -> replay.runTimed(queueDepth));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        long[] latencies = replays.stream()
                .flatMapToLong(replay -> replay.latenciesNanos.build())
                .toArray();
        var latencyMillis =
                Distribution.summarizeValues(Arrays.stream(latencies).mapToDouble(Throughput::toMillis));
        long writtenBytes =
                replays.stream().mapToLong(replay -> replay.writtenBytes).sum();
        long readBytes = replays.stream().mapToLong(replay -> replay.readBytes).sum();
        return new Throughput(
                latencies.length,
                writtenBytes,
                Math.round(latencies.length / seconds),
                Throughput.computeRatio((writtenBytes + readBytes) / seconds, 1e6),
                latencyMillis.p50(),
                latencyMillis.p99(),
                latencyMillis.max(),
                List.of());
    }

    /** Throws unless the disk holds the last write to every sector. */
    void verifyDisk() throws IOException {
        sendRequests(model.listCoveringReads().iterator(), VERIFICATION_QUEUE_DEPTH, (_, _) -> {});
    }

    private void zeroDisk() throws IOException {
        try (NbdClient client = NbdClient.connect(gateway, exportName)) {
            for (long offset = 0; offset < client.getSizeBytes(); offset += MAX_ZEROED_BYTES) {
                client.writeZeroes(offset, (int) Math.min(MAX_ZEROED_BYTES, client.getSizeBytes() - offset));
            }
        }
    }

    private void runTimed(int queueDepth) throws IOException {
        sendRequests(requests, queueDepth, (request, latencyNanos) -> {
            latenciesNanos.add(latencyNanos);
            long byteCount = (long) request.sectorCount() * SECTOR_BYTES;
            writtenBytes += request.write() ? byteCount : 0;
            readBytes += request.write() ? 0 : byteCount;
        });
    }

    private void sendRequests(Iterator<BlockRequest> source, int queueDepth, ObjLongConsumer<BlockRequest> listener)
            throws IOException {
        try (NbdClient client = NbdClient.connect(gateway, exportName)) {
            Queue<SentRequest> sentRequests = new ArrayDeque<>();
            while (source.hasNext()) {
                BlockRequest request = source.next();
                while (sentRequests.size() == queueDepth
                        || sentRequests.stream().map(SentRequest::request).anyMatch(request::conflictsWith)) {
                    finishRequest(client, sentRequests.remove(), listener);
                }
                sentRequests.add(new SentRequest(request, sendRequest(client, request)));
            }
            for (SentRequest sent : sentRequests) {
                finishRequest(client, sent, listener);
            }
        }
    }

    private CompletableFuture<Completion> sendRequest(NbdClient client, BlockRequest request) {
        long offset = request.firstSector() * SECTOR_BYTES;
        long startNanos = System.nanoTime();
        CompletableFuture<byte[]> reply;
        if (request.write()) {
            model.recordWrite(request);
            reply = client.writeAsync(offset, model.generateContent(request)).thenApply(_ -> new byte[0]);
        } else {
            reply = client.readAsync(offset, request.sectorCount() * SECTOR_BYTES);
        }
        return reply.thenApply(data -> new Completion(data, System.nanoTime() - startNanos));
    }

    private void finishRequest(NbdClient client, SentRequest sent, ObjLongConsumer<BlockRequest> listener)
            throws IOException {
        Completion completion = client.awaitReply(sent.reply());
        BlockRequest request = sent.request();
        if (!request.write() && !Arrays.equals(completion.readData(), model.generateContent(request))) {
            throw new IOException("export=%s returned wrong data for %s".formatted(exportName, request));
        }
        listener.accept(request, completion.latencyNanos());
    }
}
