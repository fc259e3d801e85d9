package dev.custody.group.rpc;

import dev.custody.group.rpc.GroupMessage.ClientsAnswer;
import dev.custody.group.rpc.GroupMessage.ClientsQuery;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the clients of one shard from all the region's nodes. Every query asks the gateways afresh, so there is no
 * cached list that a change of primary could lose.
 */
public final class AttachmentQueries implements AttachmentLister {
    private static final Duration RESEND_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_SEND_COUNT = 16;

    private record RunningQuery(
            ClientsQuery message,
            Set<String> unansweredNodes,
            List<RegionAttachments.Entry> entries,
            Consumer<RegionAttachments> callback) {}

    private final EventLoop loop;
    private final Network network;
    private final LocalClients localClients;
    private final Map<Long, RunningQuery> queriesById = new HashMap<>();

    public AttachmentQueries(EventLoop loop, Network network, LocalClients localClients) {
        this.loop = loop;
        this.network = network;
        this.localClients = localClients;
    }

    @Override
    public CompletableFuture<RegionAttachments> listAttachments(@Nullable String groupName) {
        var result = new CompletableFuture<RegionAttachments>();
        loop.execute(() -> startQuery(groupName, result::complete));
        return result;
    }

    /** Call it on the shard's loop, where {@code callback} runs later. */
    public void startQuery(@Nullable String groupName, Consumer<RegionAttachments> callback) {
        var query = new RunningQuery(
                new ClientsQuery(loop.getRandom().nextLong(), groupName),
                new TreeSet<>(network.listNodes()),
                new ArrayList<>(),
                callback);
        query.unansweredNodes().add(network.getLocalNode().name());
        queriesById.put(query.message().queryId(), query);
        sendQuery(query, 1);
    }

    public void answerQuery(String senderNode, ClientsQuery query) {
        network.send(senderNode, new ClientsAnswer(query.queryId(), localClients.listClients(query.groupName())));
    }

    public void handleAnswer(String senderNode, ClientsAnswer answer) {
        RunningQuery query = queriesById.get(answer.queryId());
        if (query == null || !query.unansweredNodes().remove(senderNode)) {
            return;
        }
        answer.clients().forEach(client -> query.entries().add(new RegionAttachments.Entry(senderNode, client)));
        if (query.unansweredNodes().isEmpty()) {
            finishQuery(query);
        }
    }

    private void sendQuery(RunningQuery query, int sendCount) {
        query.unansweredNodes().forEach(node -> network.send(node, query.message()));
        loop.schedule(RESEND_INTERVAL, () -> {
            if (sendCount < MAX_SEND_COUNT && query.unansweredNodes().stream().anyMatch(network::hasRoute)) {
                sendQuery(query, sendCount + 1);
            } else {
                finishQuery(query);
            }
        });
    }

    private void finishQuery(RunningQuery query) {
        if (queriesById.remove(query.message().queryId()) != null) {
            query.callback().accept(new RegionAttachments(query.entries(), List.copyOf(query.unansweredNodes())));
        }
    }
}
