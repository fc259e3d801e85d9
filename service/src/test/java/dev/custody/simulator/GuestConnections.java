package dev.custody.simulator;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One connection to each disk of {@link PairFixture#GROUP_NAME}, through one process. It never reconnects, like a guest under libvirt. */
final class GuestConnections {
    static final List<String> DISK_NAMES = List.of("data", "log");

    private final Site site;
    private final SimulatedNode node;
    private final SimulatedNode.NodeProcess process;
    private final List<DiskHandle> handles = new ArrayList<>();

    /** {@code suffix} follows each disk's name in its export name. */
    GuestConnections(Site site, SimulatedNode node, String suffix) {
        this.site = site;
        this.node = node;
        process = node.getProcess();
        for (String diskName : DISK_NAMES) {
            ExportName export = ExportName.parseName(PairFixture.GROUP_NAME + "/" + diskName + suffix);
            Optional<AttachResult> result =
                    awaitCallback(callback -> process.gateway().attachDisk(export, "local", callback));
            if (result.orElse(null) instanceof AttachResult.Attached attached) {
                handles.add(attached.handle());
            }
        }
    }

    boolean isConnected() {
        return handles.size() == DISK_NAMES.size() && isProcessAlive();
    }

    /** Returns whether the write was acknowledged. */
    boolean tryWrite(int diskIndex) {
        return isConnected()
                && this.<Boolean>awaitCallback(callback -> handles.get(diskIndex)
                                .writeData(0, new byte[] {1}, error -> callback.accept(error == null)))
                        .orElse(false);
    }

    int countWritableDisks() {
        return (tryWrite(0) ? 1 : 0) + (tryWrite(1) ? 1 : 0);
    }

    void closeConnections() {
        process.loop().execute(() -> handles.forEach(DiskHandle::closeHandle));
        site.scheduler().runFor(Duration.ofMillis(200));
    }

    private boolean isProcessAlive() {
        return node.isAlive() && node.getProcess().equals(process);
    }

    /** The result is empty if the process has crashed. */
    private <T> Optional<T> awaitCallback(Consumer<Consumer<T>> operation) {
        var result = new CompletableFuture<T>();
        process.loop().execute(() -> operation.accept(result::complete));
        site.scheduler()
                .runUntil("the gateway answers", () -> result.isDone() || !isProcessAlive(), Duration.ofMinutes(5));
        return Optional.ofNullable(result.getNow(null));
    }
}
