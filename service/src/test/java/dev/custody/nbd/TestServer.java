package dev.custody.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.gateway.Gateway;
import dev.custody.gateway.InMemoryGroup;
import dev.custody.gateway.ManualGroupClient;
import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.LocalClients;
import dev.custody.model.Names;
import dev.custody.model.Shards;
import dev.custody.runtime.ShardLoops;
import dev.custody.security.ChannelSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.util.Files;

/** An NBD server on loopback in front of an {@link InMemoryGroup}. */
final class TestServer implements GroupClient, AutoCloseable {
    static final int DISK_BYTES = 40 << 20;

    /** These groups share the shard of {@link #group}, and answer nothing but an attach and, with {@link #admitsHeldWrites}, an admission. */
    static final List<String> HELD_GROUP_NAMES = IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "held-" + index)
            .filter(name -> Shards.getShardIndex(Names.deriveGroupId(name))
                    == Shards.getShardIndex(Names.deriveGroupId("orders")))
            .limit(50)
            .toList();

    final AtomicInteger heldCallCount = new AtomicInteger();
    volatile boolean admitsHeldWrites;
    final AtomicInteger admittedHeldWriteCount = new AtomicInteger();
    final InMemoryGroup group = new InMemoryGroup(DISK_BYTES);
    final Path spillPath = Files.newTemporaryFolder().toPath();
    final InetSocketAddress address;
    private final ManualGroupClient client = new ManualGroupClient();
    private final Queue<Throwable> fatalFailures = new ConcurrentLinkedQueue<>();
    private final ShardLoops loops = new ShardLoops(fatalFailures::add);
    private final List<RawClient> clients = new ArrayList<>();
    private final CompletableFuture<Void> heldGroupsResumed = new CompletableFuture<>();
    private boolean stalled;

    TestServer(Duration clientTimeout) {
        this(clientTimeout, ChannelSecurity.PLAIN);
    }

    TestServer(Duration clientTimeout, ChannelSecurity security) {
        this(clientTimeout, security, List.of("orders"));
    }

    TestServer(Duration clientTimeout, ChannelSecurity security, List<String> groupNames) {
        int groupShardIndex = ExportName.parseName(InMemoryGroup.EXPORT_NAME).getShardIndex();
        List<Gateway> gateways = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> new Gateway(
                        "north-1",
                        loops.getLoop(index),
                        this,
                        InMemoryGroup.createCatalog(index == groupShardIndex ? groupNames : List.of()),
                        new LocalClients()))
                .toList();
        address = new NbdServer(
                        loops,
                        gateways,
                        IntStream.range(0, Shards.COUNT)
                                .mapToObj(this::openSpillDirectory)
                                .toList(),
                        security,
                        clientTimeout)
                .start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @Override
    public synchronized <R extends GroupReply> CompletableFuture<R> call(
            UUID groupId, GroupRequest<R> request, Duration timeout) {
        if (!groupId.equals(Names.deriveGroupId("orders")) && !(request instanceof GroupRequest.Attach)) {
            if (!admitsHeldWrites || !(request instanceof GroupRequest.AwaitAdmission)) {
                heldCallCount.incrementAndGet();
                return heldGroupsResumed.thenCompose(_ -> callGroup(groupId, request, timeout));
            }
            admittedHeldWriteCount.incrementAndGet();
        }
        return callGroup(groupId, request, timeout);
    }

    /** From now on, {@link #group} answers the held groups' calls too. */
    void resumeHeldGroups() {
        heldGroupsResumed.complete(null);
    }

    private synchronized <R extends GroupReply> CompletableFuture<R> callGroup(
            UUID groupId, GroupRequest<R> request, Duration timeout) {
        CompletableFuture<R> future = client.call(groupId, request, timeout);
        setStalled(stalled);
        return future;
    }

    /** While the group is stalled, calls are queued. */
    synchronized void setStalled(boolean stalled) {
        this.stalled = stalled;
        while (!stalled && client.countCalls() > 0) {
            client.pollCall().deliverTo(group);
        }
    }

    /** Returns a client that has read the greeting. It is closed with the server. */
    RawClient connectClient() throws IOException {
        clients.add(new RawClient(address));
        return clients.getLast();
    }

    RawClient attachClient(String exportName, boolean structured) throws IOException {
        RawClient attached = connectClient();
        attached.enterTransmission(exportName, structured);
        return attached;
    }

    private SpillDirectory openSpillDirectory(int shardIndex) {
        try {
            return SpillDirectory.openDirectory(loops.getLoop(shardIndex), spillPath, () -> Long.MAX_VALUE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    int countStalledCalls() {
        return client.countCalls();
    }

    @Override
    public void close() throws IOException {
        for (RawClient connected : clients) {
            connected.close();
        }
        loops.close();
        Files.delete(spillPath.toFile());
        assertThat(fatalFailures).isEmpty();
    }
}
