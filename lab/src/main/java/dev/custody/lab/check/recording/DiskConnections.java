package dev.custody.lab.check.recording;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.check.history.CellRun;
import dev.custody.model.Names;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** One connection to each disk of a group or a backup, all through one gateway. */
final class DiskConnections implements Closeable {
    /** Short, so that a client moves on from a paused node. Waits for replies have their own timeouts. */
    static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(3);

    private final List<NbdClient> clients = new ArrayList<>();
    private final CellCodec codec;
    private final String gatewayName;
    private final int diskBytes;

    private DiskConnections(String group, String gatewayName, int diskBytes) {
        codec = new CellCodec(group);
        this.gatewayName = gatewayName;
        this.diskBytes = diskBytes;
    }

    String getGatewayName() {
        return gatewayName;
    }

    static DiskConnections connectGroup(Workload workload, Gateway gateway, String group, long epoch)
            throws IOException {
        return connectExports(workload, gateway, group, disk -> group + "/" + disk + "@" + epoch);
    }

    static DiskConnections connectClone(Workload workload, Gateway gateway, String group, String cloneName)
            throws IOException {
        return connectExports(workload, gateway, group, disk -> cloneName + "/" + disk);
    }

    static DiskConnections connectBackup(Workload workload, Gateway gateway, String group, String backupId)
            throws IOException {
        return connectExports(workload, gateway, group, disk -> Names.formatBackupExport(backupId, disk));
    }

    private static DiskConnections connectExports(
            Workload workload, Gateway gateway, String group, Function<String, String> formatExport)
            throws IOException {
        var connections = new DiskConnections(group, gateway.name(), workload.diskBytes());
        try {
            for (int diskIndex = 0; diskIndex < CellCodec.DISK_COUNT; diskIndex++) {
                String export = formatExport.apply(CellCodec.formatDiskName(diskIndex));
                connections.clients.add(NbdClient.connect(gateway.nbdUrl(), export, HANDSHAKE_TIMEOUT));
            }
        } catch (IOException exception) {
            connections.close();
            throw exception;
        }
        return connections;
    }

    /** Throws {@link SocketTimeoutException} after {@code timeout}, and otherwise the failure of {@code reply}. */
    static <T> T awaitReply(CompletableFuture<T> reply, Duration timeout) throws IOException {
        try {
            return reply.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException exception) {
            throw new IOException(String.valueOf(exception.getCause()), exception);
        } catch (TimeoutException _) {
            throw new SocketTimeoutException("no reply within timeout=" + timeout);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for an NBD reply");
        }
    }

    /** After this returns, no unanswered write of an earlier connection may take effect. */
    void fenceEarlierWriters() throws IOException {
        for (NbdClient client : clients) {
            awaitReply(client.writeAsync(diskBytes, new byte[] {1}), RecordingContext.STALL_TIMEOUT);
        }
    }

    CompletableFuture<Void> writeCells(CellRun cells) {
        NbdClient client = clients.get(CellCodec.getDiskIndex(cells));
        long offset = CellCodec.getDiskOffset(cells);
        return cells.value() == CellRun.ZERO
                ? client.writeZeroesAsync(offset, CellCodec.getByteCount(cells))
                : client.writeAsync(offset, codec.encodeCells(cells));
    }

    CompletableFuture<List<CellRun>> readCells(CellRun cells) {
        return clients.get(CellCodec.getDiskIndex(cells))
                .readAsync(CellCodec.getDiskOffset(cells), CellCodec.getByteCount(cells))
                .thenApply(data -> codec.decodeCells(cells.startCell(), data));
    }

    List<CellRun> readImage() throws IOException {
        List<CellRun> image = new ArrayList<>();
        for (int diskIndex = 0; diskIndex < CellCodec.DISK_COUNT; diskIndex++) {
            for (int offset = 0; offset < diskBytes; offset += Workload.MIN_DISK_BYTES) {
                int startCell = diskIndex * CellCodec.CELLS_PER_DISK + offset / CellCodec.CELL_BYTES;
                var cells = new CellRun(
                        startCell, startCell + Workload.MIN_DISK_BYTES / CellCodec.CELL_BYTES, CellRun.ZERO);
                image.addAll(awaitReply(readCells(cells), RecordingContext.STALL_TIMEOUT));
            }
        }
        return image;
    }

    @Override
    public void close() throws IOException {
        for (NbdClient client : clients) {
            client.close();
        }
    }
}
