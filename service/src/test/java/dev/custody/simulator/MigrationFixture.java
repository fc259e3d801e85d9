package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerStatus;
import java.time.Duration;

/** Hands over, migrates and restarts the only server of {@link PairFixture#GROUP_NAME}. */
final class MigrationFixture {
    private final Site site;
    private int requestCount;

    MigrationFixture(Site site) {
        this.site = site;
    }

    ServerStatus readServer() {
        return readServers().servers().getFirst();
    }

    GroupRequest.ChangeServer createRequest(ServerAction action, String nodeName) {
        return createRequest(action, nodeName, null, false);
    }

    GroupRequest.ChangeServer createRequest(
            ServerAction action, String nodeName, Long instanceNumber, boolean ifDetached) {
        GroupReply.Servers servers = readServers();
        return new GroupRequest.ChangeServer(
                servers.servers().getFirst().name(),
                action,
                nodeName,
                "move-" + ++requestCount,
                servers.logIndex(),
                false,
                instanceNumber,
                ifDetached);
    }

    /** Returns the refusal, or null. */
    String changeServer(ServerAction action, String nodeName) {
        return sendRequest(createRequest(action, nodeName));
    }

    String sendRequest(GroupRequest.ChangeServer request) {
        return site.awaitReply(PairFixture.GROUP_NAME, request).refusal();
    }

    /** Waits until no migration is pending, and the server runs. */
    ServerStatus awaitRunningServer() {
        long deadlineMillis =
                site.scheduler().getTimeMillis() + Duration.ofMinutes(5).toMillis();
        while (true) {
            ServerStatus server = readServer();
            if (server.condition() == null
                    && (server.handover() == null || server.handover().phase() != Phase.PENDING)) {
                return server;
            }
            assertThat(site.scheduler().getTimeMillis())
                    .as("time with server=%s", server)
                    .isLessThan(deadlineMillis);
            site.scheduler().runFor(Duration.ofMillis(100));
        }
    }

    private GroupReply.Servers readServers() {
        return site.awaitReply(PairFixture.GROUP_NAME, new GroupRequest.ListServers());
    }
}
