package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request is repeated with its ID after a later one has changed the server. */
final class RepeatedServerRequestTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);
    private final List<SimulatedNode> nodes = north.region().listNodes();

    @Test
    @ExpectedToFail(value = "the end of a handover records no request ID", withExceptions = AssertionError.class)
    void repeatedCompletionDoesNotEndNextHandover() {
        declareHandover(nodes.get(1));
        GroupRequest.ChangeServer completion = migrations.createRequest(ServerAction.COMPLETE_HANDOVER, null);
        migrations.sendRequest(completion);
        declareHandover(nodes.get(2));

        repeatRequest(completion);

        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.PENDING);
    }

    @Test
    @ExpectedToFail(
            value = "only the request ID of the server's latest move is kept",
            withExceptions = AssertionError.class)
    void repeatedRestartDoesNotUndoLaterMove() {
        SimulatedHost.installHosts(north, GROUP_NAME);
        pair.restartRegion(north, _ -> {});
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec("db", 1, SimulatedHost.DRIVER_NAME, Map.of(), Map.of(), spec.listDisks());
        BackupFixture.applySpec(north, spec.withServers(GROUP_NAME, List.of(server)));
        migrations.awaitRunningServer();
        GroupRequest.ChangeServer firstMove =
                migrations.createRequest(ServerAction.RESTART, nodes.get(1).getName());
        migrations.sendRequest(firstMove);
        migrations.awaitRunningServer();
        migrations.changeServer(ServerAction.RESTART, nodes.get(2).getName());
        migrations.awaitRunningServer();

        repeatRequest(firstMove);

        assertThat(migrations.awaitRunningServer().host())
                .isEqualTo(nodes.get(2).getName());
    }

    private void declareHandover(SimulatedNode target) {
        assertThat(migrations.changeServer(ServerAction.DECLARE_HANDOVER, target.getName()))
                .isNull();
        assertThat(new GuestConnections(north, target, "").isConnected()).isTrue();
    }

    /** The API reads the log index anew for each call. */
    private void repeatRequest(GroupRequest.ChangeServer request) {
        long logIndex =
                north.awaitReply(GROUP_NAME, new GroupRequest.ListServers()).logIndex();
        migrations.sendRequest(new GroupRequest.ChangeServer(
                request.serverName(),
                request.action(),
                request.nodeName(),
                request.requestId(),
                logIndex,
                false,
                null,
                false));
    }
}
