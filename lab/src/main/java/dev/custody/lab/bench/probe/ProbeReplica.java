package dev.custody.lab.bench.probe;

import dev.custody.lab.bench.ParallelTasks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Stores and forwards the streams of a probe, with one thread and one file for each. */
record ProbeReplica(ProbeParameters parameters, int replicaIndex) {
    void serveTransfers(List<Topology> topologies) throws IOException {
        try (ServerSocketChannel listener = ServerSocketChannel.open()) {
            listener.bind(parameters.replicas().get(replicaIndex), parameters.streamCount());
            for (Topology topology : topologies) {
                ParallelTasks.runOnPlatformThreads(parameters.listStreamIndexes(), _ -> {
                    try (var input = new ProbeConnection(listener.accept());
                            var file = new DirectFile(parameters.directory())) {
                        serveStream(topology, input, file);
                    }
                });
            }
        }
    }

    private void serveStream(Topology topology, ProbeConnection input, DirectFile file) throws IOException {
        int streamIndex = Math.toIntExact(input.receiveLong());
        ByteBuffer chunk = DirectFile.allocateChunk();
        List<ProbeConnection> outputs = new ArrayList<>();
        for (int nextIndex : topology.listNextReplicas(
                streamIndex, replicaIndex, parameters.replicas().size())) {
            outputs.add(ProbeConnection.openStream(parameters.replicas().get(nextIndex), streamIndex));
        }
        input.sendLong(streamIndex);

        var checksum = new CRC32C();
        for (long chunkIndex = 0; input.receiveChunk(chunk); chunkIndex++) {
            checksum.update(chunk.clear());
            for (ProbeConnection output : outputs) {
                output.sendChunk(chunk);
            }
            file.writeChunk(chunk, chunkIndex);
        }
        for (ProbeConnection output : outputs) {
            output.shutDownOutput();
        }
        file.syncFile();
        for (ProbeConnection output : outputs) {
            output.expectLong("checksum", checksum.getValue());
            output.close();
        }
        input.sendLong(checksum.getValue());
    }
}
