package dev.custody.servers;

import dev.custody.model.ServerLogs;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.ServerMessage.LogAnswer;
import dev.custody.servers.ServerMessage.LogQuery;
import dev.custody.transport.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches a server's logs from its host, and answers such queries. */
final class LogQueries {
    private static final Logger LOG = LoggerFactory.getLogger(LogQueries.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final EventLoop loop;
    private final Network network;
    private final ServerDriver driver;
    private final Map<Long, Consumer<@Nullable ServerLogs>> callbacksByQueryId = new HashMap<>();

    LogQueries(EventLoop loop, Network network, ServerDriver driver) {
        this.loop = loop;
        this.network = network;
        this.driver = driver;
    }

    void readLogs(String host, String groupName, String serverName, Consumer<@Nullable ServerLogs> callback) {
        long queryId = loop.getRandom().nextLong();
        callbacksByQueryId.put(queryId, callback);
        network.send(host, new LogQuery(queryId, groupName, serverName));
        loop.schedule(TIMEOUT, () -> handleAnswer(new LogAnswer(queryId, null)));
    }

    void answerQuery(String senderName, LogQuery query) {
        loop.runInBackground(() -> createAnswer(query), answer -> network.send(senderName, answer));
    }

    void handleAnswer(LogAnswer answer) {
        Consumer<@Nullable ServerLogs> callback = callbacksByQueryId.remove(answer.queryId());
        if (callback != null) {
            callback.accept(answer.logs());
        }
    }

    private LogAnswer createAnswer(LogQuery query) {
        try {
            return new LogAnswer(query.queryId(), driver.readLogs(query.groupName(), query.serverName()));
        } catch (IOException | IllegalArgumentException exception) {
            LOG.warn("group={} server={}: cannot read its logs", query.groupName(), query.serverName(), exception);
            return new LogAnswer(query.queryId(), null);
        }
    }
}
