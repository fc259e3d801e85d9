package dev.custody.simulator;

import static dev.custody.model.ServerAction.CANCEL_HANDOVER;
import static dev.custody.model.ServerAction.COMPLETE_HANDOVER;
import static dev.custody.model.ServerAction.DECLARE_HANDOVER;
import static dev.custody.model.ServerAction.MIGRATE;
import static dev.custody.model.ServerAction.RESTART;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handovers and migrations beside instance numbers, repeated requests, changed specs and custody changes. */
final class ServerHandoverTest {
    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);
    private final List<SimulatedNode> nodes = north.region().listNodes();
    private final String sourceName = nodes.get(0).getName();
    private final String targetName = nodes.get(1).getName();

    @Test
    void targetWithAHigherInstanceNumberTakesTheDisksOnlyAtTheFence() {
        GuestConnections source = connectGuest(0, "@1/7");
        migrations.changeServer(DECLARE_HANDOVER, targetName);
        GuestConnections target = connectGuest(1, "@1/8");
        assertThat(source.countWritableDisks()).isEqualTo(2);

        assertThat(target.tryWrite(0)).isTrue();

        assertThat(source.tryWrite(1)).isFalse();
        assertThat(connectGuest(0, "@1/7").isConnected()).isFalse();
        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@1", "@1/7"})
    void admitsOnlyTheFirstConnectionOnTheTargetNodeAfterTheDeclaration(String suffix) {
        GuestConnections source = connectGuest(0, suffix);
        GuestConnections early = connectGuest(1, suffix);
        migrations.changeServer(DECLARE_HANDOVER, targetName);
        GuestConnections elsewhere = connectGuest(2, suffix);
        assertThat(migrations.changeServer(COMPLETE_HANDOVER, null)).contains("only 0 of its 2 disks");
        GuestConnections target = connectGuest(1, suffix);
        GuestConnections second = connectGuest(1, suffix);
        assertThat(source.countWritableDisks()).isEqualTo(2);

        assertThat(List.of(early, elsewhere, second)).allMatch(other -> other.countWritableDisks() == 0);
        assertThat(migrations.changeServer(DECLARE_HANDOVER, sourceName)).contains("is pending");
        assertThat(target.countWritableDisks()).isEqualTo(2);
    }

    @Test
    void delayedRequestsDoNotChangeALaterHandover() {
        GroupRequest.ChangeServer declaration = migrations.createRequest(DECLARE_HANDOVER, targetName);
        migrations.sendRequest(declaration);
        GroupRequest.ChangeServer cancellation = migrations.createRequest(CANCEL_HANDOVER, null);
        migrations.sendRequest(cancellation);
        assertThat(migrations.sendRequest(declaration)).contains("was cancelled");
        migrations.changeServer(DECLARE_HANDOVER, sourceName);

        assertThat(migrations.sendRequest(declaration)).contains("meanwhile");
        assertThat(migrations.sendRequest(cancellation)).contains("meanwhile");

        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.PENDING);
    }

    @Test
    void failoverEndsAPendingHandover() {
        migrations.changeServer(DECLARE_HANDOVER, targetName);
        GuestConnections target = connectGuest(1, "@1");

        BackupFixture.completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        BackupFixture.completeJob(pair.south, JobAction.FAILOVER, JobTarget.NONE);

        assertThat(migrations.readServer().handover()).isNull();
        assertThat(target.countWritableDisks()).isZero();
    }

    @Test
    void migratedServerKeepsItsHostUntilItsHostsChange() {
        Map<String, SimulatedHost> hosts = startMachine();
        assertThat(migrations.changeServer(MIGRATE, targetName)).isNull();
        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);

        defineMachine(2, sourceName);
        pair.restartRegion(north, _ -> {});
        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);
        assertThat(hosts.get(targetName).bootCount).isZero();

        defineMachine(2, nodes.get(2).getName());
        assertThat(migrations.awaitRunningServer().host())
                .isEqualTo(nodes.get(2).getName());
    }

    @Test
    void repeatedRestartBootsOnce() {
        Map<String, SimulatedHost> hosts = startMachine();
        GroupRequest.ChangeServer restart = migrations.createRequest(RESTART, null);

        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            assertThat(migrations.sendRequest(restart)).isNull();
            migrations.awaitRunningServer();
            assertThat(hosts.get(sourceName).bootCount).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 600, 1_000, 1_500, 2_000, 2_500, 3_000})
    void failoverDuringAMigrationLeavesNoMachine(int delayMillis) {
        Map<String, SimulatedHost> hosts = startMachine();
        hosts.values().forEach(host -> host.stopGrace = Duration.ofSeconds(30));
        migrations.changeServer(MIGRATE, targetName);
        pair.scheduler.runFor(Duration.ofMillis(delayMillis));

        String message = BackupFixture.completeJob(north, JobAction.FAILOVER, JobTarget.NONE)
                .message();

        assertThat(message).doesNotContain("killed", "not stopped");
        assertThat(hosts.values()).allMatch(host -> host.listAdoptedInstances().isEmpty());
    }

    @Test
    void auditsTheResultOfEachMigration() {
        SimulatedHost source = startMachine().get(sourceName);
        for (boolean isFrozen : List.of(true, false)) {
            source.isThawPending = isFrozen;
            migrations.changeServer(MIGRATE, targetName);
            migrations.awaitRunningServer();
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(north.region().listAuditEvents(GROUP_NAME))
                .filteredOn(event -> event.action().equals("migrate_server"))
                .extracting(AuditEvent::outcome)
                .containsExactly("failed", "done");
    }

    @Test
    void migrationWaitsForTheThawAndFailsWithoutOne() {
        SimulatedHost source = startMachine().get(sourceName);
        source.isThawPending = true;

        migrations.changeServer(MIGRATE, targetName);
        assertThat(migrations.awaitRunningServer().handover().reason()).contains("freeze has not ended");

        migrations.changeServer(MIGRATE, targetName);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(migrations.readServer().handover().phase()).isEqualTo(Phase.PENDING);
        source.isThawPending = false;
        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartReportsWhetherItKilledTheServer(boolean ignoresStop) {
        SimulatedHost source = startMachine().get(sourceName);
        source.ignoresStop = ignoresStop;
        source.stopGrace = Duration.ofSeconds(8);

        migrations.changeServer(RESTART, targetName);

        assertThat(migrations.awaitRunningServer().killedByRestart()).isEqualTo(ignoresStop);
    }

    @Test
    void movedServerReturnsToTheHostInItsSpecOnceItsNodeIsRemoved() {
        startMachine();
        migrations.changeServer(RESTART, targetName);
        migrations.awaitRunningServer();

        north.region().editHosts = hosts -> hosts.filter(host -> !host.name().equals(targetName));
        pair.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(migrations.awaitRunningServer().host()).isEqualTo(sourceName);
    }

    @Test
    void checksAChangedServerAgainstTheHostThatItHasMovedTo() {
        startMachine();
        migrations.changeServer(RESTART, targetName);
        migrations.awaitRunningServer();
        north.region().editHosts = hosts -> hosts.map(host ->
                host.name().equals(targetName) ? new RegionHosts.Host(targetName, true, true, Map.of(), false) : host);

        assertThat(defineMachine(2, sourceName).reason()).isEqualTo(RefusalReason.UNKNOWN_DRIVER);
    }

    @Test
    void listsThePresentHostWhileNewerCustodyPreventsAMove() {
        startMachine();
        pair.awaitMirrored();
        pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);
        pair.awaitStatus(north, GroupReply.Status::splitBrainRisk);

        defineMachine(1, targetName);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(migrations.readServer().host()).isEqualTo(sourceName);
    }

    private Map<String, SimulatedHost> startMachine() {
        Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
        pair.restartRegion(north, _ -> {});
        defineMachine(1, sourceName);
        migrations.awaitRunningServer();
        return hosts;
    }

    private CommandResult defineMachine(int bootOrder, String hostName) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec(
                "db",
                bootOrder,
                SimulatedHost.MACHINE_DRIVER_NAME,
                Map.of(),
                Map.of("north", hostName),
                spec.listDisks());
        return north.awaitReply(
                        GROUP_NAME,
                        new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false))
                .result();
    }

    private GuestConnections connectGuest(int nodeIndex, String suffix) {
        return new GuestConnections(north, nodes.get(nodeIndex), suffix);
    }
}
