package dev.custody.lab.bench.probe;

import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/** Sends one file over parallel streams, each of which takes the next unsent chunk. */
record ProbeSource(ProbeParameters parameters, long chunkCount) {
    /** The time runs from when all connections are open until every replica has confirmed its sync. */
    record Transfer(String topology, long payloadBytes, double seconds, double mbPerSecond) {}

    private record Stream(ProbeConnection connection, ByteBuffer chunk) {}

    List<Transfer> timeTransfers(List<Topology> topologies) throws IOException {
        List<Transfer> transfers = new ArrayList<>();
        try (var file = new DirectFile(parameters.directory())) {
            ByteBuffer chunk = DirectFile.allocateChunk();
            for (long chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
                file.writeChunk(chunk.putLong(0, chunkIndex), chunkIndex);
            }
            file.syncFile();
            for (Topology topology : topologies) {
                transfers.add(timeTransfer(topology, file));
            }
        }
        return transfers;
    }

    private Transfer timeTransfer(Topology topology, DirectFile file) throws IOException {
        List<Stream> streams = new CopyOnWriteArrayList<>();
        ParallelTasks.runOnPlatformThreads(parameters.listStreamIndexes(), streamIndex -> {
            int replicaIndex = topology.selectEntryReplica(
                    streamIndex, parameters.replicas().size());
            streams.add(new Stream(
                    ProbeConnection.openStream(parameters.replicas().get(replicaIndex), streamIndex),
                    DirectFile.allocateChunk()));
        });
        var nextChunkIndex = new AtomicLong();
        var confirmedBytes = new AtomicLong();
        long startNanos = System.nanoTime();
        ParallelTasks.runOnPlatformThreads(
                streams, stream -> confirmedBytes.addAndGet(sendStream(stream, file, nextChunkIndex)));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return new Transfer(topology.toString(), confirmedBytes.get(), seconds, confirmedBytes.get() / 1e6 / seconds);
    }

    /** Returns the bytes that all replicas have confirmed. */
    private long sendStream(Stream stream, DirectFile file, AtomicLong nextChunkIndex) throws IOException {
        try (ProbeConnection connection = stream.connection()) {
            var checksum = new CRC32C();
            long sentBytes = 0;
            for (long index = nextChunkIndex.getAndIncrement();
                    index < chunkCount;
                    index = nextChunkIndex.getAndIncrement()) {
                file.readChunk(stream.chunk(), index);
                checksum.update(stream.chunk().clear());
                connection.sendChunk(stream.chunk());
                sentBytes += DirectFile.CHUNK_BYTES;
            }
            connection.shutDownOutput();
            connection.expectLong("checksum", checksum.getValue());
            return sentBytes;
        }
    }
}
