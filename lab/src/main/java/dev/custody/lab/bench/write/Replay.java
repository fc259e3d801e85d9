package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Sends requests to one disk, and compares every read with a model. Unlike fio, it detects a lost overwrite. */
final class Replay {
    private static final int MAX_ZEROED_BYTES = 1 << 30;
    private static final int VERIFICATION_QUEUE_DEPTH = 32;

    private record SentRequest(BlockRequest request, CompletableFuture<byte[]> reply) {}

    private final URI gateway;
    private final String exportName;
    private final Iterator<BlockRequest> requests;
    private final DiskModel model = new DiskModel();

    Replay(URI gateway, String exportName, Iterator<BlockRequest> requests) {
        this.gateway = gateway;
        this.exportName = exportName;
        this.requests = requests;
    }

    /** Zeroes the disks, and then runs the replays concurrently. */
    static Throughput runReplays(List<Replay> replays, int queueDepth) throws IOException {
        ParallelTasks.runForEach(replays, replays.size(), Replay::zeroDisk);
        var recorder = new ThroughputRecorder();
        ParallelTasks.runForEach(
                replays, replays.size(), replay -> replay.sendRequests(replay.requests, queueDepth, recorder));
        return recorder.summarizeRun(Duration.ZERO);
    }

    /** Throws unless the disk holds the last write to every sector. */
    void verifyDisk() throws IOException {
        sendRequests(model.listCoveringReads().iterator(), VERIFICATION_QUEUE_DEPTH, new ThroughputRecorder());
    }

    private void zeroDisk() throws IOException {
        try (NbdClient client = NbdClient.connect(gateway, exportName)) {
            for (long offset = 0; offset < client.getSizeBytes(); offset += MAX_ZEROED_BYTES) {
                client.writeZeroes(offset, (int) Math.min(MAX_ZEROED_BYTES, client.getSizeBytes() - offset));
            }
        }
    }

    private void sendRequests(Iterator<BlockRequest> source, int queueDepth, ThroughputRecorder recorder)
            throws IOException {
        try (NbdClient client = NbdClient.connect(gateway, exportName)) {
            Queue<SentRequest> sentRequests = new ArrayDeque<>();
            while (source.hasNext()) {
                BlockRequest request = source.next();
                while (sentRequests.size() == queueDepth
                        || sentRequests.stream().map(SentRequest::request).anyMatch(request::conflictsWith)) {
                    finishRequest(client, sentRequests.remove());
                }
                sentRequests.add(new SentRequest(request, sendRequest(client, request, recorder)));
            }
            for (SentRequest sent : sentRequests) {
                finishRequest(client, sent);
            }
        }
    }

    private CompletableFuture<byte[]> sendRequest(NbdClient client, BlockRequest request, ThroughputRecorder recorder) {
        long offset = request.firstSector() * SECTOR_BYTES;
        long startNanos = recorder.getElapsedNanos();
        CompletableFuture<byte[]> reply;
        if (request.write()) {
            model.recordWrite(request);
            reply = client.writeAsync(offset, model.generateContent(request)).thenApply(_ -> new byte[0]);
        } else {
            reply = client.readAsync(offset, request.sectorCount() * SECTOR_BYTES);
        }
        return reply.whenComplete((_, _) -> recorder.recordRequest(request, startNanos));
    }

    private void finishRequest(NbdClient client, SentRequest sent) throws IOException {
        byte[] readData = client.awaitReply(sent.reply());
        BlockRequest request = sent.request();
        if (!request.write() && !Arrays.equals(readData, model.generateContent(request))) {
            throw new IOException("export=%s returned wrong data for %s".formatted(exportName, request));
        }
    }
}
