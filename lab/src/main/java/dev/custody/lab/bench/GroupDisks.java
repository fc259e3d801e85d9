package dev.custody.lab.bench;

import dev.custody.lab.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One thread's NBD connections to the disks of a group or of a backup, opened on first use. */
final class GroupDisks implements Closeable {
    static final int QUEUE_DEPTH = 16;

    private record PendingWrite(DiskWrite write, CompletableFuture<Void> reply) {}

    private final URI gateway;
    private final String exportPrefix;
    private final Map<Integer, NbdClient> clientsByDiskIndex = new HashMap<>();

    /** {@code exportPrefix} is {@code GROUP} or {@code backup:ID}. */
    GroupDisks(URI gateway, String exportPrefix) {
        this.gateway = gateway;
        this.exportPrefix = exportPrefix;
    }

    String formatExportName(int diskIndex) {
        return exportPrefix + "/" + StormParameters.formatDiskName(diskIndex);
    }

    NbdClient connectDisk(int diskIndex) throws IOException {
        NbdClient client = clientsByDiskIndex.get(diskIndex);
        if (client == null) {
            client = NbdClient.connect(gateway, formatExportName(diskIndex));
            clientsByDiskIndex.put(diskIndex, client);
        }
        return client;
    }

    /** Returns when all are acknowledged. NBD does not order concurrent writes, so overlapping ones wait. */
    void applyWrites(List<DiskWrite> writes, DataKind data) throws IOException {
        Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
        for (DiskWrite write : writes) {
            while (pendingWrites.size() == QUEUE_DEPTH
                    || pendingWrites.stream().anyMatch(pending -> write.overlapsWrite(pending.write()))) {
                awaitWrite(pendingWrites.remove());
            }
            pendingWrites.add(new PendingWrite(
                    write, connectDisk(write.diskIndex()).writeAsync(write.offset(), write.generateData(data))));
        }
        for (PendingWrite pending : pendingWrites) {
            awaitWrite(pending);
        }
    }

    @Override
    public void close() throws IOException {
        for (NbdClient client : clientsByDiskIndex.values()) {
            client.close();
        }
    }

    private void awaitWrite(PendingWrite pending) throws IOException {
        connectDisk(pending.write().diskIndex()).awaitReply(pending.reply());
    }
}
