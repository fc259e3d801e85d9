package dev.custody.simulator;

import static dev.custody.model.ServerAction.MIGRATE;
import static dev.custody.model.ServerAction.RESTART;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running instance keeps the definition with which it started, whatever the group file and the driver say later. */
final class InstanceDefinitionTest {
    private static final Map<String, String> PARAMETERS = Map.of("memory", "1GiB");

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final MigrationFixture migrations = new MigrationFixture(north);
    private final String sourceName = north.region().listNodes().get(0).getName();
    private final String targetName = north.region().listNodes().get(1).getName();
    private final Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
    private final List<DiskSpec> disks = north.awaitDetail(GROUP_NAME).spec().listDisks();

    @BeforeEach
    void startMachine() {
        pair.restartRegion(north, _ -> {});
        defineMachine(SimulatedHost.MACHINE_DRIVER_NAME, PARAMETERS, disks);
        migrations.awaitRunningServer();
    }

    @ParameterizedTest
    @CsvSource({"disks, it started with the disks", "parameters, its parameters", "command, definition of driver vm"})
    void refusesMigrationOfChangedServerUntilItRestarts(String change, String expectedRefusal) {
        defineMachine(
                SimulatedHost.MACHINE_DRIVER_NAME,
                change.equals("parameters") ? Map.of("memory", "2GiB") : PARAMETERS,
                change.equals("disks") ? disks.reversed() : disks);
        if (change.equals("command")) {
            hosts.values().forEach(host -> host.driverDigest = new UUID(2, 2));
        }
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(migrations.changeServer(MIGRATE, targetName)).contains(expectedRefusal, "server restart");

        migrations.changeServer(RESTART, null);
        migrations.awaitRunningServer();
        assertThat(migrations.changeServer(MIGRATE, targetName)).isNull();
        assertThat(migrations.awaitRunningServer().host()).isEqualTo(targetName);
    }

    @Test
    void refusesMigrationUnderAnotherDriver() {
        defineMachine(SimulatedHost.DRIVER_NAME, PARAMETERS, disks);
        migrations.changeServer(RESTART, null);
        migrations.awaitRunningServer();
        defineMachine(SimulatedHost.MACHINE_DRIVER_NAME, PARAMETERS, disks);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(migrations.changeServer(MIGRATE, targetName)).contains("it started with driver appender");
    }

    @ParameterizedTest
    @CsvSource({"scratch, other device addresses", ", earlier release"})
    void cancelsMigrationUnlessTargetHasTheSameDiskLayout(String targetDevices, String expectedReason) {
        hosts.get(targetName).extraDevices = targetDevices;

        assertThat(migrations.changeServer(MIGRATE, targetName)).isNull();

        ServerStatus server = migrations.awaitRunningServer();
        assertThat(server.handover().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(server.handover().reason()).contains(expectedReason);
        assertThat(server.host()).isEqualTo(sourceName);
        assertThat(hosts.get(sourceName).bootCount).isOne();
    }

    @Test
    void probesAdoptedInstanceWithTheParametersOfItsStart() {
        defineMachine(SimulatedHost.MACHINE_DRIVER_NAME, Map.of("memory", "2GiB"), disks);
        hosts.get(sourceName).commands.readyTimeout = Duration.ofMinutes(1);

        pair.restartRegion(north, _ -> {});
        migrations.awaitRunningServer();

        assertThat(hosts.get(sourceName).commands.lastParameters).isEqualTo(PARAMETERS);
    }

    private void defineMachine(String driverName, Map<String, String> parameters, List<DiskSpec> serverDisks) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec("db", 1, driverName, parameters, Map.of("north", sourceName), serverDisks);
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));
    }
}
