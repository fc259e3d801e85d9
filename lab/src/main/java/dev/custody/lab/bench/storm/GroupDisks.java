package dev.custody.lab.bench.storm;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.bench.storm.workload.DiskWrite;
import dev.custody.lab.bench.storm.workload.StormParameters;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One thread's NBD connections to the disks of a group or of a backup, opened on first use. */
final class GroupDisks implements Closeable {
    /** With 32, a round trip of 3 ms between machines limited the load of one group to about 40 MB/s. */
    static final int QUEUE_DEPTH = 128;

    private record PendingWrite(DiskWrite write, CompletableFuture<Void> reply) {}

    private final Gateways gateways;
    private final String region;
    private final String exportPrefix;
    private final Map<Integer, NbdClient> clientsByDiskIndex = new ConcurrentHashMap<>();
    private int gatewayIndex;

    /** {@code exportPrefix} is {@code GROUP} or {@code backup:ID}. */
    GroupDisks(Gateways gateways, String region, int gatewayIndex, String exportPrefix) {
        this.gateways = gateways;
        this.region = region;
        this.gatewayIndex = gatewayIndex;
        this.exportPrefix = exportPrefix;
    }

    String formatExportName(int diskIndex) {
        return exportPrefix + "/" + StormParameters.formatDiskName(diskIndex);
    }

    NbdClient connectDisk(int diskIndex) throws IOException {
        NbdClient client = clientsByDiskIndex.get(diskIndex);
        if (client == null) {
            client = gateways.connectExport(region, gatewayIndex, formatExportName(diskIndex));
            clientsByDiskIndex.put(diskIndex, client);
        }
        return client;
    }

    /** Returns when all are acknowledged. NBD does not order concurrent writes, so overlapping ones wait. */
    void applyWrites(List<DiskWrite> writes) throws IOException {
        Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
        for (DiskWrite write : writes) {
            while (pendingWrites.size() == QUEUE_DEPTH
                    || pendingWrites.stream().anyMatch(pending -> write.overlapsWrite(pending.write()))) {
                awaitWrite(pendingWrites.remove());
            }
            pendingWrites.add(new PendingWrite(
                    write, connectDisk(write.diskIndex()).writeAsync(write.offset(), write.generateData())));
        }
        for (PendingWrite pending : pendingWrites) {
            awaitWrite(pending);
        }
    }

    /** Moves to another gateway, as a server's host does when its own has failed. */
    void switchGateway() throws IOException {
        // An unanswered write can take effect for as long as its connection is open.
        close();
        gatewayIndex++;
    }

    @Override
    public void close() throws IOException {
        for (NbdClient client : clientsByDiskIndex.values()) {
            client.close();
        }
        clientsByDiskIndex.clear();
    }

    private void awaitWrite(PendingWrite pending) throws IOException {
        connectDisk(pending.write().diskIndex()).awaitReply(pending.reply());
    }
}
