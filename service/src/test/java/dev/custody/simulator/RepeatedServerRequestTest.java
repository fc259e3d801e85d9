package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A request is repeated with its ID after a later one has changed the server. The API gives it the log index of its first attempt. */
final class RepeatedServerRequestTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);
    private final List<SimulatedNode> nodes = north.region().listNodes();

    @Test
    void repeatedCompletionDoesNotEndNextHandover() {
        declareHandover(nodes.get(1));
        GroupRequest.ChangeServer completion = migrations.createRequest(ServerAction.COMPLETE_HANDOVER, null);
        migrations.sendRequest(completion);
        declareHandover(nodes.get(2));

        assertThat(migrations.sendRequest(completion)).contains("use a new request ID");

        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.PENDING);
    }

    @Test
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

        assertThat(migrations.sendRequest(firstMove)).contains("use a new request ID");

        assertThat(migrations.awaitRunningServer().host())
                .isEqualTo(nodes.get(2).getName());
    }

    @Test
    void repeatedDeclarationDoesNotActAtLaterEpoch() {
        GroupRequest.ChangeServer declaration = migrations.createRequest(
                ServerAction.DECLARE_HANDOVER, nodes.get(1).getName());
        assertThat(migrations.sendRequest(declaration)).isNull();
        BackupFixture.awaitResult(north, BackupFixture.startJob(north, JobAction.RELEASE, JobTarget.NONE));
        BackupFixture.awaitResult(north, BackupFixture.startJob(north, JobAction.TAKEOVER, JobTarget.NONE));

        assertThat(migrations.sendRequest(declaration)).contains("use a new request ID");

        assertThat(migrations.readServer().handover()).isNull();
    }

    private void declareHandover(SimulatedNode target) {
        assertThat(migrations.changeServer(ServerAction.DECLARE_HANDOVER, target.getName()))
                .isNull();
        assertThat(new GuestConnections(north, target, "").isConnected()).isTrue();
    }
}
