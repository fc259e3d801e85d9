package dev.custody.simulator;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One connection from an IP address to the disk {@code data} of {@link PairFixture#GROUP_NAME}. */
final class ClientConnection {
    /** Replaces the IP address for a client of the node's Unix socket. */
    static final String UNIX_SOCKET = "local";

    private final Site site;
    private final SimulatedNode.NodeProcess process;
    private final AttachResult result;

    /** {@code suffix} follows the disk's name in the export name. */
    ClientConnection(Site site, int nodeIndex, String host, String suffix) {
        this(site, nodeIndex, host, null, suffix);
    }

    ClientConnection(Site site, int nodeIndex, String host, String certificateSubject, String suffix) {
        this(
                site,
                nodeIndex,
                host,
                certificateSubject,
                ExportName.parseName(PairFixture.GROUP_NAME + "/data" + suffix));
    }

    ClientConnection(Site site, int nodeIndex, String host, String certificateSubject, ExportName export) {
        this.site = site;
        process = site.region().listNodes().get(nodeIndex).getProcess();
        String address = host.equals(UNIX_SOCKET) ? host : host + ":4711";
        result = awaitCallback(callback -> process.gateway().attachDisk(export, address, certificateSubject, callback));
    }

    boolean isAttached() {
        return result instanceof AttachResult.Attached;
    }

    /** Returns the error, or null. */
    DiskError writeByte(long offset) {
        return writeData(offset, new byte[] {1});
    }

    DiskError writeData(long offset, byte[] data) {
        return awaitCallback(callback -> getHandle().writeData(offset, data, callback));
    }

    void readByte(long offset) {
        readRange(offset, 1);
    }

    void readRange(long offset, int length) {
        this.<GroupReply.Data>awaitCallback(callback -> getHandle().readData(offset, length, callback));
    }

    void sendDisconnect() {
        endConnection(getHandle()::closeHandle);
    }

    void closeSocket() {
        endConnection(getHandle()::abortHandle);
    }

    private void endConnection(Runnable end) {
        process.loop().execute(end);
        site.scheduler().runFor(Duration.ofMillis(200));
    }

    private DiskHandle getHandle() {
        return ((AttachResult.Attached) result).handle();
    }

    private <T> T awaitCallback(Consumer<Consumer<T>> operation) {
        var future = new CompletableFuture<T>();
        process.loop().execute(() -> operation.accept(future::complete));
        site.scheduler().runUntil("the gateway answers", future::isDone, Site.RECOVERY_TIMEOUT);
        return future.join();
    }
}
