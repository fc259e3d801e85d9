package dev.custody.simulator;

import dev.custody.gateway.ExportName;
import dev.custody.model.Names;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.model.Shards;
import dev.custody.servers.FakeCommands;
import dev.custody.servers.MonitorTimeoutException;
import dev.custody.servers.ServerDriver;
import dev.custody.servers.ServerInstance;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import dev.custody.servers.ShardSupervisor;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** The driver of one node, for the production supervisor. Its instances outlive the node, and write until they exit. */
final class SimulatedHost implements ServerDriver {
    static final String DRIVER_NAME = "appender";
    /** Like {@link #DRIVER_NAME}, with the type of a virtual machine. */
    static final String MACHINE_DRIVER_NAME = "vm";
    /** Nodes register this driver, and every start with it fails. */
    static final String FAILING_DRIVER_NAME = "failing";

    private static final Duration STOP_GRACE = Duration.ofSeconds(4);

    boolean ignoresStop;
    boolean failsTransfers;
    boolean isThawPending;
    boolean isShuttingDown;
    boolean isMonitorSilent;
    boolean isResumeDeferred;
    int bootCount;
    UUID driverDigest = new UUID(1, 1);

    /** The devices that precede the disks in this host's machines; null stands for release 0.4.0, which describes none. */
    String extraDevices = "";

    final FakeCommands commands = new FakeCommands();
    Consumer<ServerInstance> startListener = _ -> {};
    Consumer<ServerInstance> stopRequestListener = _ -> {};
    Consumer<ServerInstance> resumeListener = _ -> {};
    Duration stopGrace = STOP_GRACE;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final Map<ServerInstance, List<RecordAppender>> instances = new LinkedHashMap<>();
    private final List<RecordAppender> allAppenders = new ArrayList<>();

    private final Map<ServerInstance, SimulatedTransfer> transfers = new HashMap<>();

    /** All the region's hosts share it. */
    private final Map<String, SimulatedTransfer> transfersByAddress;

    private SimulatedHost(Scheduler scheduler, SimulatedNode node, Map<String, SimulatedTransfer> transfersByAddress) {
        this.transfersByAddress = transfersByAddress;
        this.scheduler = scheduler;
        this.node = node;
    }

    /** Returns the hosts by node name. Each node runs the production supervisor from its next start. */
    static Map<String, SimulatedHost> installHosts(Site site, String groupName) {
        Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
        Map<String, SimulatedTransfer> transfersByAddress = new HashMap<>();
        site.region()
                .listNodes()
                .forEach(node ->
                        hosts.put(node.getName(), new SimulatedHost(site.scheduler(), node, transfersByAddress)));
        int shardIndex = Shards.getShardIndex(Names.deriveGroupId(groupName));
        site.region().setSupervisorFactory((loop, network) -> {
            var supervisor = new ShardSupervisor(
                    loop,
                    network,
                    site.region().getName(),
                    shardIndex,
                    hosts.get(network.getLocalNode().name()),
                    hosts.get(network.getLocalNode().name()).commands,
                    site.region()::listHosts);
            supervisor.start();
            return supervisor;
        });
        return hosts;
    }

    SimulatedEventLoop getLoop() {
        return node.getProcess().loop();
    }

    /** Includes those of instances that have exited. */
    List<RecordAppender> listAllAppenders() {
        return allAppenders;
    }

    List<RecordAppender> listLiveAppenders() {
        return instances.values().stream().flatMap(List::stream).toList();
    }

    boolean hasCompleteTransfer() {
        return transfers.values().stream().anyMatch(SimulatedTransfer::isComplete);
    }

    void addInstance(ServerInstance instance, List<String> exportNames) {
        List<RecordAppender> appenders = exportNames.stream()
                .map(name -> new RecordAppender(scheduler, node, ExportName.parseName(name)))
                .toList();
        instances.put(instance, appenders);
        allAppenders.addAll(appenders);
    }

    @Override
    public List<ServerInstance> listAdoptedInstances() {
        return List.copyOf(instances.keySet());
    }

    @Override
    public boolean wasStopRequested(ServerInstance instance) {
        return false;
    }

    @Override
    public Duration getStopGrace(String driverName) {
        return stopGrace;
    }

    @Override
    public void startInstance(ServerInstance instance, ServerSpec server) {
        if (!List.of(DRIVER_NAME, MACHINE_DRIVER_NAME).contains(instance.driverName())) {
            throw new IllegalArgumentException("unknown driver=" + instance.driverName());
        }
        bootCount++;
        startListener.accept(instance);
        addInstance(
                instance,
                server.listDiskNames().stream().map(instance::formatExportName).toList());
    }

    @Override
    public Long findAdoptedMigration(ServerInstance instance) {
        return transfers.containsKey(instance) ? transfers.get(instance).migrationIndex : null;
    }

    @Override
    public void startIncomingInstance(ServerInstance instance, ServerSpec server, long migrationIndex) {
        addInstance(
                instance,
                server.listDiskNames().stream().map(instance::formatExportName).toList());
        transfers.put(instance, new SimulatedTransfer(scheduler, migrationIndex, instances.get(instance)));
    }

    @Override
    public MigrationEndpoint listenForMemory(ServerInstance instance) {
        String address = node.getName() + ":" + transfersByAddress.size();
        transfersByAddress.put(address, getTransfer(instance));
        return new MigrationEndpoint(address, "");
    }

    @Override
    public void sendMemory(ServerInstance instance, long migrationIndex, MigrationEndpoint endpoint) {
        SimulatedTransfer transfer = transfersByAddress.get(endpoint.address());
        if (instances.containsKey(instance)) {
            transfers.put(instance, transfer);
            transfer.startSending(instances.get(instance), failsTransfers);
        }
    }

    @Override
    public void checkHostRunning() {
        if (isShuttingDown) {
            throw new IllegalArgumentException("the host is shutting down");
        }
    }

    @Override
    public boolean isMemoryTransferred(ServerInstance instance) throws MonitorTimeoutException {
        if (isMonitorSilent) {
            throw new MonitorTimeoutException("the monitor does not answer");
        }
        return getTransfer(instance).isComplete();
    }

    @Override
    public boolean resumeInstance(ServerInstance instance) {
        if (isResumeDeferred) {
            return false;
        }
        resumeListener.accept(instance);
        if (transfers.containsKey(instance)) {
            transfers.remove(instance).resumeMachine(instances.get(instance));
        }
        return true;
    }

    private SimulatedTransfer getTransfer(ServerInstance instance) {
        if (!transfers.containsKey(instance)) {
            throw new IllegalArgumentException("the machine has exited");
        }
        return transfers.get(instance);
    }

    @Override
    public State inspectInstance(ServerInstance instance) {
        return instances.containsKey(instance) ? State.RUNNING : State.EXITED;
    }

    @Override
    public void requestStop(ServerInstance instance) {
        stopRequestListener.accept(instance);
        if (ignoresStop) {
            return;
        }
        scheduler.schedule(
                scheduler.drawDuration(Duration.ZERO, STOP_GRACE.plusSeconds(1)), () -> killInstance(instance));
    }

    @Override
    public void killInstance(ServerInstance instance) {
        instances.getOrDefault(instance, List.of()).forEach(RecordAppender::stopAppending);
        instances.remove(instance);
        if (transfers.containsKey(instance)) {
            transfers.remove(instance).abortTransfer();
        }
    }

    @Override
    public ServerLogs readLogs(String groupName, String serverName) {
        return new ServerLogs("", "");
    }

    @Override
    public UUID findDriverDigest(String driverName) {
        return driverDigest;
    }

    @Override
    public String describeDisks(ServerInstance instance) {
        return extraDevices == null ? null : extraDevices + instance.diskNames();
    }

    @Override
    public void setStartOrder(String groupName, StartOrder order) {
        // A simulated shutdown stops no server.
    }

    @Override
    public boolean isFrozen(ServerInstance instance) {
        return isThawPending;
    }
}
