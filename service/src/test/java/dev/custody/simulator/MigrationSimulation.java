package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.DiskSpec;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Migrates a managed machine, and cancels or fails its migrations, while nodes fail. No acknowledged record may be overwritten,
 * and the machine may boot again only in the seeds that restart or crash it.
 */
final class MigrationSimulation implements SeededRun {
    private static final List<String> DISK_NAMES = List.of("data", "logs");

    private final Deployment deployment;
    private final RandomGenerator random;
    private final Site site;
    private final Map<String, SimulatedHost> hosts;
    private final MigrationFixture migrations;
    private final boolean stopsMachines;

    MigrationSimulation(long seed) {
        deployment = new Deployment(seed, List.of());
        random = deployment.scheduler.getRandom();
        site = deployment.north;
        hosts = SimulatedHost.installHosts(site, GROUP_NAME);
        migrations = new MigrationFixture(site);
        stopsMachines = seed % 3 == 0;
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        site.region().listNodes().forEach(SimulatedNode::crash);
        site.region().listNodes().forEach(SimulatedNode::start);
        List<DiskSpec> disks = DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, RecordAppender.DISK_BYTES))
                .toList();
        var server = new ServerSpec("db", 1, SimulatedHost.MACHINE_DRIVER_NAME, Map.of(), Map.of(), disks);
        deployment.applySpec(
                site,
                Deployment.replaceServers(Deployment.createSpec(GROUP_NAME, 60_000, true), List.of(server), null));
        site.awaitFullReplication();
        migrations.awaitRunningServer();

        site.faults().start(Duration.ofSeconds(10 + random.nextInt(60)));
        for (int remainingCount = 15; remainingCount > 0; remainingCount--) {
            runRandomStep();
            deployment.runUpTo(4_000);
        }

        deployment.stopFaults();
        hosts.values().forEach(host -> host.failsTransfers = false);
        deployment.scheduler.runFor(Duration.ofSeconds(80));
        checkLastMigration();
        var checks = new RecordChecks(site, hosts);
        checks.checkLiveInstancesWrite();
        DISK_NAMES.forEach(checks::checkRecords);
        if (!stopsMachines) {
            assertThat(hosts.values().stream().mapToInt(host -> host.bootCount).sum())
                    .as("boots")
                    .isOne();
        }
    }

    private void runRandomStep() {
        String nodeName = site.region().chooseNode().getName();
        SimulatedHost host = hosts.get(nodeName);
        host.failsTransfers = random.nextInt(5) == 0;
        int choice = random.nextInt(stopsMachines ? 7 : 5);
        if (choice == 6) {
            deployment.record("crash the machines of " + nodeName);
            host.listAdoptedInstances().forEach(host::killInstance);
            return;
        }
        ServerAction action = switch (choice) {
            case 0 -> ServerAction.CANCEL_HANDOVER;
            case 5 -> ServerAction.RESTART;
            default -> ServerAction.MIGRATE;
        };
        String refusal = migrations.changeServer(action, choice == 0 ? null : nodeName);
        deployment.record("%s %s: refusal=%s %s".formatted(action, nodeName, refusal, migrations.readServer()));
    }

    private void checkLastMigration() {
        String sourceHost = migrations.awaitRunningServer().host();
        String targetHost = hosts.keySet().stream()
                .filter(name -> !name.equals(sourceHost))
                .findFirst()
                .orElseThrow();

        assertThat(migrations.changeServer(ServerAction.MIGRATE, targetHost)).isNull();

        assertThat(migrations.awaitRunningServer().handover().phase()).isEqualTo(Phase.COMPLETED);
        deployment.scheduler.runFor(Duration.ofSeconds(2));
        hosts.forEach((name, host) -> assertThat(host.listAdoptedInstances())
                .as("instances on %s", name)
                .hasSize(name.equals(targetHost) ? 1 : 0));
    }
}
