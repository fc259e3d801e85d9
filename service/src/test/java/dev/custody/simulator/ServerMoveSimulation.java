package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerInstance;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Moves and renames managed servers and exchanges their disks, while nodes fail and hosts freeze. Every acknowledged
 * record must survive, and in the end exactly the defined servers must run and write.
 */
final class ServerMoveSimulation implements SeededRun {
    private static final String GROUP_NAME = "orders";
    private static final List<String> DISK_NAMES = List.of("data", "logs");
    private static final List<String> SERVER_NAMES = List.of("db", "app", "web");

    private final Deployment deployment;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Site site;
    private final Map<String, SimulatedHost> hosts;

    ServerMoveSimulation(long seed) {
        deployment = new Deployment(seed, List.of());
        scheduler = deployment.scheduler;
        random = scheduler.getRandom();
        site = deployment.north;
        hosts = SimulatedHost.installHosts(site, GROUP_NAME);
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        GroupSpec initialSpec = generateSpec();
        site.region().listNodes().forEach(SimulatedNode::crash);
        site.region().listNodes().forEach(SimulatedNode::start);
        deployment.applySpec(site, initialSpec);
        site.awaitFullReplication();
        scheduler.runFor(Duration.ofSeconds(3));

        site.faults().start(Duration.ofSeconds(10 + random.nextInt(60)));
        for (int remainingCount = 2 + random.nextInt(5); remainingCount > 0; remainingCount--) {
            runRandomStep();
            deployment.runUpTo(random.nextBoolean() ? 2_000 : 15_000);
        }

        deployment.stopFaults();
        // Covers the longest freeze, and the interval at which a host announces servers that no primary asks about.
        scheduler.runFor(Duration.ofSeconds(80));
        DISK_NAMES.forEach(new RecordChecks(site, hosts)::checkRecords);
        checkDefinedServersWrite();
    }

    private void runRandomStep() {
        SimulatedNode node = site.region().chooseNode();
        SimulatedHost host = hosts.get(node.getName());
        if (random.nextInt(3) == 0) {
            deployment.record("freeze " + node.getName());
            SimulatedEventLoop loop = node.getProcess().loop();
            loop.pause();
            scheduler.schedule(Duration.ofSeconds(10 + random.nextInt(25)), loop::resume);
        } else if (random.nextInt(4) == 0) {
            deployment.record("crash the servers of " + node.getName());
            host.listAdoptedInstances().forEach(host::killInstance);
        }
        site.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(generateSpec(), false));
    }

    private GroupSpec generateSpec() {
        Map<String, List<DiskSpec>> disksByServer = new TreeMap<>();
        for (String diskName : DISK_NAMES) {
            disksByServer
                    .computeIfAbsent(SERVER_NAMES.get(random.nextInt(SERVER_NAMES.size())), _ -> new ArrayList<>())
                    .add(new DiskSpec(diskName, RecordAppender.DISK_BYTES));
        }
        List<ServerSpec> servers = new ArrayList<>();
        disksByServer.forEach((name, disks) -> servers.add(new ServerSpec(
                name,
                1 + random.nextInt(2),
                SimulatedHost.DRIVER_NAME,
                Map.of(),
                Map.of("north", site.region().chooseNode().getName()),
                disks)));
        deployment.record("define " + servers);
        return Deployment.replaceServers(Deployment.createSpec(GROUP_NAME, 60_000, true), servers, null);
    }

    private void checkDefinedServersWrite() {
        List<ServerSpec> servers = site.awaitDetail(GROUP_NAME).spec().servers();
        hosts.forEach((nodeName, host) -> assertThat(host.listAdoptedInstances())
                .as("instances on %s", nodeName)
                .map(ServerInstance::serverName)
                .containsExactlyInAnyOrderElementsOf(servers.stream()
                        .filter(server -> server.hosts().containsValue(nodeName))
                        .map(ServerSpec::name)
                        .toList()));
        assertThat(site.awaitStatus(GROUP_NAME).runningServers()).hasSameSizeAs(servers);

        new RecordChecks(site, hosts).checkLiveInstancesWrite();
    }
}
