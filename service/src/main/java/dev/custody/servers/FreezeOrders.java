package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor;
import dev.custody.model.ServerSpec;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.FreezeAnswer;
import dev.custody.servers.ServerMessage.FreezeOrder;
import dev.custody.servers.ServerMessage.FreezeQuery;
import dev.custody.servers.ServerMessage.ThawOrder;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks hosts to freeze servers, and carries out such orders. No message is resent: a lost one costs a timeout. */
final class FreezeOrders {
    private static final String NOT_RUNNING = "it is not running, or is stopping or migrating";

    private final EventLoop loop;
    private final Network network;
    private final HostCommands commands;
    private final Map<Long, Consumer<@Nullable String>> callbacksByOrderId = new HashMap<>();
    private final Map<Long, CompletableFuture<@Nullable Void>> thawSignalsByOrderId = new HashMap<>();

    FreezeOrders(EventLoop loop, Network network, HostCommands commands) {
        this.loop = loop;
        this.network = network;
        this.commands = commands;
    }

    Runnable freezeServer(String host, UUID groupId, ServerSpec server, Consumer<@Nullable String> callback) {
        long orderId = loop.getRandom().nextLong();
        callbacksByOrderId.put(orderId, callback);
        network.send(host, new FreezeOrder(orderId, groupId, server));
        return () -> {
            callbacksByOrderId.remove(orderId);
            network.send(host, new ThawOrder(orderId));
        };
    }

    Runnable predictFreeze(String host, UUID groupId, String serverName, Consumer<@Nullable String> callback) {
        long orderId = loop.getRandom().nextLong();
        callbacksByOrderId.put(orderId, callback);
        network.send(host, new FreezeQuery(orderId, groupId, serverName));
        return () -> callbacksByOrderId.remove(orderId);
    }

    /** {@code server} is null unless this host knows it. */
    void answerQuery(String senderName, FreezeQuery query, @Nullable HostedServer server) {
        ServerInstance instance = server == null ? null : server.findFreezableInstance();
        network.send(
                senderName,
                new FreezeAnswer(
                        query.orderId(), instance == null ? NOT_RUNNING : commands.findFreezeObstacle(instance)));
    }

    void handleAnswer(FreezeAnswer answer) {
        Consumer<@Nullable String> callback = callbacksByOrderId.remove(answer.orderId());
        if (callback != null) {
            callback.accept(answer.failure());
        }
    }

    /** {@code server} is null unless this host knows it. */
    void handleOrder(String senderName, FreezeOrder order, @Nullable HostedServer server) {
        var thawSignal = new CompletableFuture<@Nullable Void>();
        ServerInstance instance = server == null ? null : server.findFreezableInstance();
        if (server == null || instance == null) {
            network.send(senderName, new FreezeAnswer(order.orderId(), NOT_RUNNING));
        } else if (thawSignalsByOrderId.putIfAbsent(order.orderId(), thawSignal) == null) {
            server.recordFreeze(thawSignal);
            loop.schedule(ServerSupervisor.FREEZE_TIMEOUT, () -> thawServer(order.orderId()));
            commands.freezeServer(instance, instance.applyParameters(order.server()), thawSignal)
                    .thenAccept(failure -> loop.execute(
                            () -> network.send(senderName, new FreezeAnswer(order.orderId(), failure.orElse(null)))));
        }
    }

    void thawServer(long orderId) {
        CompletableFuture<@Nullable Void> thawSignal = thawSignalsByOrderId.remove(orderId);
        if (thawSignal != null) {
            thawSignal.complete(null);
        }
    }
}
