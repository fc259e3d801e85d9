package dev.custody.servers.process;

import dev.custody.model.DriverType;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.security.NbdUrls;
import dev.custody.security.ServerCredentials;
import dev.custody.servers.ServerDriver;
import dev.custody.servers.ServerInstance;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import dev.custody.servers.process.ProcessRecord.StopPhase;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each server as a Linux process in a session of its own, with no pipe to the node. It therefore outlives the
 * node, and receives no signal sent to the node's process group.
 */
public final class ProcessDriver implements ServerDriver {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessDriver.class);

    /** A guest that is still booting ignores the power signal. */
    private static final Duration POWER_SIGNAL_INTERVAL = Duration.ofSeconds(5);

    private final ProcessRecordStore store;
    private final GatewaySocket gatewaySocket;
    private final HostShutdown shutdown;
    private final String region;
    private final String gatewayUrl;
    private final @Nullable ServerCredentials credentials;
    private final Supplier<Map<String, ProcessDefinition>> definitions;
    private final Map<UUID, ProcessRecord> records = new ConcurrentHashMap<>();
    private final List<ServerInstance> adoptedInstances = new ArrayList<>();
    private final Map<String, Duration> lastStopGraces = new ConcurrentHashMap<>();
    private final Map<UUID, Long> adoptedMigrationIndexes = new HashMap<>();
    private final Map<UUID, QemuTransferControl> transferControls = new ConcurrentHashMap<>();
    private final ShutdownOrder shutdownOrder = new ShutdownOrder(System::nanoTime);
    private final ProcessScanner scanner = new ProcessScanner();

    /** The stopping instances whose processes outside the session have not got SIGTERM yet. */
    private final Set<UUID> instancesWithUnsignalledDaemons = ConcurrentHashMap.newKeySet();

    /** Each instance's processes at the last scan. One may have nothing else that ties it to the instance once its parent exits. */
    private final Map<UUID, List<ProcessStatus>> knownProcesses = new ConcurrentHashMap<>();

    /** The {@link System#nanoTime} of the last power signal to each stopping machine. */
    private final Map<UUID, Long> powerSignalNanos = new ConcurrentHashMap<>();

    private ProcessDriver(
            Path dataDirectory,
            String region,
            String gatewayUrl,
            @Nullable ServerCredentials credentials,
            Supplier<Map<String, ProcessDefinition>> definitions) {
        this.store = new ProcessRecordStore(dataDirectory);
        this.gatewaySocket = new GatewaySocket(dataDirectory);
        this.shutdown = new HostShutdown(dataDirectory);
        this.region = region;
        this.gatewayUrl = gatewayUrl;
        this.credentials = credentials;
        this.definitions = definitions;
    }

    /**
     * Opens the node's driver, and finds the processes that its earlier runs left.
     *
     * @param gatewayUrl this node's NBD server, as {@code NbdUrls} formats it
     * @param credentials null without TLS
     * @param definitions by the driver name that group files use
     */
    public static ProcessDriver open(
            Path dataDirectory,
            String region,
            String gatewayUrl,
            @Nullable ServerCredentials credentials,
            Supplier<Map<String, ProcessDefinition>> definitions)
            throws IOException {
        var driver = new ProcessDriver(dataDirectory, region, gatewayUrl, credentials, definitions);
        ProcessScan scan = ProcessScan.scanProcesses();
        for (ProcessRecord record : driver.store.readRecords(scan)) {
            driver.adoptRecord(record, scan.listProcesses(record, null));
        }
        return driver;
    }

    /**
     * Lists the live processes of the servers recorded in {@code dataDirectory}, with their child processes after
     * them. It changes nothing, and works whether or not the node runs.
     */
    public static List<ManagedProcess> listManagedProcesses(Path dataDirectory) throws IOException {
        var store = new ProcessRecordStore(dataDirectory);
        List<ManagedProcess> processes = new ArrayList<>();
        ProcessScan scan = ProcessScan.scanProcesses();
        for (ProcessRecord record : store.readRecords(scan)) {
            ServerInstance instance = record.instance();
            for (ProcessStatus process : scan.listProcesses(record, null)) {
                processes.add(new ManagedProcess(
                        instance.groupName(),
                        instance.serverName(),
                        instance.epoch(),
                        process.pid(),
                        store.getWorkingDirectory(instance)));
            }
        }
        return processes;
    }

    /** Throws if {@link #open} could not adopt one of the running servers. It changes nothing. */
    public static void checkAdoption(Path dataDirectory) throws IOException {
        ProcessScan scan = ProcessScan.scanProcesses();
        for (ProcessRecord record : new ProcessRecordStore(dataDirectory).readRecords(scan)) {
            if (!scan.listProcesses(record, null).isEmpty()) {
                var _ = record.requireDriver();
            }
        }
    }

    /** Calls {@code bind} with the path of the gateway's Unix socket, if a new or adopted machine may need it. */
    public void bindGatewaySocket(Consumer<Path> bind) throws IOException {
        if (NbdUrls.findTlsDirectory(URI.create(gatewayUrl)) != null || gatewaySocket.hasDirectory()) {
            gatewaySocket.bindSocket(bind);
        }
    }

    @Override
    public List<ServerInstance> listAdoptedInstances() {
        return List.copyOf(adoptedInstances);
    }

    @Override
    public boolean wasStopRequested(ServerInstance instance) {
        return getRecord(instance).stopPhase() != null;
    }

    /** A running server keeps its grace even if its driver is no longer defined. */
    @Override
    public Duration getStopGrace(String driverName) {
        ProcessDefinition definition = definitions.get().get(driverName);
        return definition == null
                ? lastStopGraces.getOrDefault(driverName, DriverType.QEMU.getDefaultStopGrace())
                : definition.stopGrace();
    }

    @Override
    public @Nullable UUID findDriverDigest(String driverName) {
        ProcessDefinition definition = definitions.get().get(driverName);
        return definition == null ? null : definition.computeDigest();
    }

    @Override
    public void startInstance(ServerInstance instance, ServerSpec server) throws IOException {
        startProcess(instance, server, null);
    }

    @Override
    public @Nullable Long findAdoptedMigration(ServerInstance instance) {
        return adoptedMigrationIndexes.get(instance.instanceId());
    }

    @Override
    public void startIncomingInstance(ServerInstance instance, ServerSpec server, long migrationIndex)
            throws IOException {
        if (!hasQemuDefinition(instance)) {
            throw new IllegalArgumentException(
                    "driver=%s does not have type qemu or libvirt".formatted(instance.driverName()));
        }
        startProcess(instance, server, migrationIndex);
    }

    @Override
    public @Nullable MigrationEndpoint listenForMemory(ServerInstance instance) throws IOException {
        QemuMigration migration = getMigration(instance);
        if (LibvirtLaunch.isCreatingDomain(migration.monitor())) {
            return null;
        }
        try {
            var _ = migration.monitor().queryStatus();
        } catch (IOException _) {
            // The monitor does not answer until the disks are attached.
            return null;
        }
        return migration.listenForMemory(URI.create(gatewayUrl).getHost());
    }

    @Override
    public String describeDisks(ServerInstance instance) throws IOException {
        return new QemuDiskLayout(getMigration(instance).monitor()).describeDisks(instance.diskNames());
    }

    @Override
    public void sendMemory(ServerInstance instance, long migrationIndex, MigrationEndpoint endpoint)
            throws IOException {
        QemuMigration migration = getMigration(instance);
        if (!transferControls.containsKey(instance.instanceId())) {
            transferControls.put(instance.instanceId(), QemuTransferControl.connect(migration.monitor()));
        }
        migration.sendMemory(migrationIndex, endpoint);
    }

    @Override
    public boolean isFrozen(ServerInstance instance) throws IOException {
        return FreezeProcess.isRunning(store, instance);
    }

    @Override
    public boolean isMemoryTransferred(ServerInstance instance) throws IOException {
        return getMigration(instance).isMemoryTransferred();
    }

    /** The next inspection finds a machine that has exited. */
    @Override
    public boolean resumeInstance(ServerInstance instance) throws IOException {
        try (QemuTransferControl control = transferControls.remove(instance.instanceId())) {
            if (control != null) {
                control.abortTransfer();
            }
        }
        ProcessRecord record = getRecord(instance);
        return record.findLiveLeader() == null
                || findMonitor(record) == null
                || getMigration(instance).resumeMachine();
    }

    private QemuMigration getMigration(ServerInstance instance) throws IOException {
        ProcessRecord record = getRecord(instance);
        QemuMonitor monitor = findMonitor(record);
        if (monitor == null || record.findLiveLeader() == null) {
            throw new IOException("no virtual machine is running; see " + store.getLogFile(instance));
        }
        return new QemuMigration(monitor);
    }

    @Override
    public void checkHostRunning() throws IOException {
        if (shutdown.isInProgress()) {
            throw new IllegalArgumentException(
                    "the host is shutting down; otherwise run `custody node stop-servers --cancel` there");
        }
    }

    private void startProcess(ServerInstance instance, ServerSpec server, @Nullable Long migrationIndex)
            throws IOException {
        checkHostRunning();
        shutdown.clearKill(instance);
        ProcessDefinition definition = getDefinition(instance);
        QemuMonitor monitor = definition.type() == DriverType.QEMU ? QemuMonitor.chooseSocket(instance) : null;
        LibvirtLaunch launch = monitor == null || definition.template() == null
                ? null
                : new LibvirtLaunch(definition.template(), instance, monitor);
        boolean isIncoming = migrationIndex != null;
        ProcessBuilder builder = createProcessBuilder(
                instance,
                server,
                launch == null
                        ? createCommand(definition, instance, server, isIncoming)
                        : launch.createCommand(definition.command(), isIncoming));
        ProcessRecord record = store.createRecord(
                instance,
                new ProcessRecord.Driver(
                        getStopGrace(instance.driverName()).toMillis(),
                        monitor == null ? null : monitor.socket().toString(),
                        credentials == null ? null : Base64.getEncoder().encodeToString(credentials.encodeIssuer())));
        if (monitor != null) {
            monitor.createDirectory();
            if (migrationIndex != null) {
                new QemuMigration(monitor).writeIndex(migrationIndex);
            }
        }
        if (launch != null) {
            Path workingDirectory = store.getWorkingDirectory(instance);
            launch.writeFiles(
                    server,
                    URI.create(gatewayUrl),
                    gatewaySocket.formatClientPath(workingDirectory),
                    workingDirectory,
                    isIncoming);
        }
        lastStopGraces.put(instance.driverName(), getStopGrace(instance.driverName()));
        long pid = builder.start().pid();
        records.put(instance.instanceId(), record);
        try {
            ProcessStatus leader = ProcessStatus.findProcess(pid);
            if (leader != null) {
                saveRecord(record.withLeader(leader));
            }
        } catch (IOException exception) {
            // The process runs, so the start has succeeded. The first record still finds it by its instance ID.
            LOG.warn("group={} server={}: cannot record pid={}", instance.groupName(), server.name(), pid, exception);
        }
    }

    @Override
    public void setStartOrder(String groupName, StartOrder order) {
        shutdownOrder.setStartOrder(groupName, order);
    }

    /** A host's shutdown makes each instance {@code EXITING} in its turn, which has it stopped, even if its monitor does not answer. */
    @Override
    public State inspectInstance(ServerInstance instance) throws IOException {
        lastStopGraces.put(instance.driverName(), getStopGrace(instance.driverName()));
        if (!shutdown.isInProgress()
                || !shutdownOrder.tryBeginStop(
                        instance,
                        getStopGrace(instance.driverName()),
                        records.values().stream().map(ProcessRecord::instance).toList())) {
            return inspectProcesses(instance);
        }
        try {
            return inspectProcesses(instance) == State.EXITED ? State.EXITED : State.EXITING;
        } catch (IOException exception) {
            LOG.debug("group={} server={}: no inspection", instance.groupName(), instance.serverName(), exception);
            return State.EXITING;
        }
    }

    private State inspectProcesses(ServerInstance instance) throws IOException {
        store.rotateLogs(instance);
        ProcessRecord record = getRecord(instance);
        ProcessStatus leader = record.findLiveLeader();
        if (leader != null && leader.paused()) {
            return State.PAUSED;
        }
        if (leader != null) {
            QemuMonitor monitor = findMonitor(record);
            return monitor == null ? State.RUNNING : inspectMachine(instance, monitor);
        }
        List<ProcessStatus> processes = listProcesses(instance);
        // A server may need its daemons for its last flush.
        if (processes.stream().noneMatch(record::isInSession)
                && instancesWithUnsignalledDaemons.remove(instance.instanceId())) {
            signalProcesses(processes, ProcessHandle::destroy);
        }
        if (!processes.isEmpty()) {
            return State.EXITING;
        }
        deleteRecord(record);
        records.remove(instance.instanceId());
        knownProcesses.remove(instance.instanceId());
        powerSignalNanos.remove(instance.instanceId());
        shutdownOrder.removeInstance(instance);
        QemuTransferControl control = transferControls.remove(instance.instanceId());
        if (control != null) {
            control.close();
        }
        return State.EXITED;
    }

    @Override
    public void requestStop(ServerInstance instance) throws IOException {
        ProcessStatus leader = getRecord(instance).findLiveLeader();
        QemuMonitor monitor = leader == null ? null : findMonitor(getRecord(instance));
        if (monitor != null) {
            // SIGTERM would end the machine as a power cut does, without the writes in the guest's cache.
            sendPowerSignal(instance, monitor);
        } else if (getRecord(instance).stopPhase() != StopPhase.SIGNALLED) {
            // Many programs exit without flushing at a second SIGTERM.
            signalProcesses(
                    listProcesses(instance).stream()
                            .filter(getRecord(instance)::isInSession)
                            .toList(),
                    ProcessHandle::destroy);
            recordSignal(instance);
        }
        instancesWithUnsignalledDaemons.add(instance.instanceId());
    }

    @Override
    public void killInstance(ServerInstance instance) throws IOException {
        List<ProcessStatus> processes = listProcesses(instance);
        try {
            // The marker comes first, because the command that reads it waits only for the processes.
            if (!processes.isEmpty() && shutdown.isInProgress() && !isMigrating(instance)) {
                shutdown.recordKill(instance);
            }
        } finally {
            signalProcesses(processes, ProcessHandle::destroyForcibly);
        }
    }

    @Override
    public ServerLogs readLogs(String groupName, String serverName) throws IOException {
        return store.readLogs(groupName, serverName);
    }

    /** Of a migration's two machines, only the one that does not continue the guest is killed before it has resumed. */
    private boolean isMigrating(ServerInstance instance) throws IOException {
        QemuMonitor monitor = findMonitor(getRecord(instance));
        return monitor != null && new QemuMigration(monitor).readIndex() != null;
    }

    private boolean hasQemuDefinition(ServerInstance instance) {
        ProcessDefinition definition = definitions.get().get(instance.driverName());
        return definition != null && definition.type() == DriverType.QEMU;
    }

    private State inspectMachine(ServerInstance instance, QemuMonitor monitor) throws IOException {
        if (LibvirtLaunch.isCreatingDomain(monitor)) {
            throw new IOException("libvirt is still creating the domain");
        }
        Long signalNanos = powerSignalNanos.get(instance.instanceId());
        if (signalNanos != null && System.nanoTime() - signalNanos >= POWER_SIGNAL_INTERVAL.toNanos()) {
            sendPowerSignal(instance, monitor);
        }
        return monitor.inspectAndResume();
    }

    private void sendPowerSignal(ServerInstance instance, QemuMonitor monitor) throws IOException {
        monitor.sendSystemPowerdown();
        powerSignalNanos.put(instance.instanceId(), System.nanoTime());
    }

    /** Returns null unless the instance is a virtual machine. */
    private static @Nullable QemuMonitor findMonitor(ProcessRecord record) {
        String socket = record.driver() == null ? null : record.driver().monitorSocket();
        return socket == null ? null : new QemuMonitor(Path.of(socket));
    }

    private void deleteRecord(ProcessRecord record) throws IOException {
        QemuMonitor monitor = findMonitor(record);
        if (monitor != null) {
            monitor.deleteDirectory();
        }
        store.deleteRecord(record.instance());
    }

    private void adoptRecord(ProcessRecord record, List<ProcessStatus> processes) throws IOException {
        if (processes.isEmpty()) {
            deleteRecord(record);
            return;
        }
        lastStopGraces.put(
                record.instance().driverName(),
                Duration.ofMillis(record.requireDriver().stopGraceMillis()));
        // Probes and freezes run in this directory, which a wiped or old data directory lacks.
        Files.createDirectories(store.getWorkingDirectory(record.instance()));
        String issuer = record.requireDriver().issuer();
        if (credentials != null && issuer != null) {
            credentials.adoptServer(
                    record.instance().groupName(), Base64.getDecoder().decode(issuer));
        }
        ProcessStatus oldest = processes.getFirst();
        if (record.leader() == null && oldest.pid() == oldest.sessionId()) {
            saveRecord(record.withLeader(oldest));
        }
        knownProcesses.put(record.instance().instanceId(), processes);
        records.putIfAbsent(record.instance().instanceId(), record);
        adoptedInstances.add(record.instance());
        QemuMonitor monitor = findMonitor(record);
        if (monitor != null) {
            Path workingDirectory = store.getWorkingDirectory(record.instance());
            LibvirtLaunch.ensureGatewayLink(
                    monitor, workingDirectory.resolve(gatewaySocket.formatClientPath(workingDirectory)));
        }
        Long migrationIndex = monitor == null ? null : new QemuMigration(monitor).readIndex();
        if (migrationIndex != null) {
            adoptedMigrationIndexes.put(record.instance().instanceId(), migrationIndex);
        }
    }

    private ProcessDefinition getDefinition(ServerInstance instance) {
        ProcessDefinition definition = definitions.get().get(instance.driverName());
        if (definition == null) {
            throw new IllegalArgumentException("driver=%s is not in this node's configuration, which defines %s"
                    .formatted(
                            instance.driverName(),
                            new TreeSet<>(definitions.get().keySet())));
        }
        return definition;
    }

    /** A libvirt launch gets no tag, because {@code virsh} may start the daemon that runs all of the user's domains. */
    private List<String> createCommand(
            ProcessDefinition definition, ServerInstance instance, ServerSpec server, boolean isIncoming) {
        List<String> command = new ArrayList<>(definition.command());
        if (definition.type() == DriverType.QEMU) {
            command.addAll(QemuArguments.createArguments(
                    instance,
                    server,
                    URI.create(gatewayUrl),
                    gatewaySocket.formatClientPath(store.getWorkingDirectory(instance)),
                    QemuMonitor.chooseSocket(instance).socket()));
        }
        if (isIncoming) {
            command.addAll(List.of("-S", "-incoming", "defer"));
        }
        return InstanceTag.wrapCommand(instance.instanceId(), command);
    }

    private ProcessBuilder createProcessBuilder(ServerInstance instance, ServerSpec server, List<String> command)
            throws IOException {
        URI gateway = NbdUrls.createServerUrl(
                URI.create(gatewayUrl).getRawAuthority(),
                credentials == null ? null : credentials.prepareDirectory(instance.groupName()));
        ProcessBuilder builder = ProcessSessions.createProcessBuilder(
                store.wrapCommand(instance, command), store.getWorkingDirectory(instance), store.getLogFile(instance));
        builder.environment().keySet().removeIf(name -> name.startsWith(ServerEnvironment.PREFIX));
        builder.environment().putAll(ServerEnvironment.createVariables(instance, server, region, gateway));
        return builder;
    }

    private void saveRecord(ProcessRecord record) throws IOException {
        records.put(record.instance().instanceId(), record);
        store.updateRecord(record);
    }

    /** The signal has been sent, so a write error must not fail the call. */
    private void recordSignal(ServerInstance instance) {
        try {
            saveRecord(getRecord(instance).withStopPhase(StopPhase.SIGNALLED));
        } catch (IOException exception) {
            LOG.warn(
                    "group={} server={}: cannot record its SIGTERM",
                    instance.groupName(),
                    instance.serverName(),
                    exception);
        }
    }

    private static void signalProcesses(List<ProcessStatus> processes, Consumer<ProcessHandle> signal) {
        processes.forEach(process -> ProcessHandle.of(process.pid()).ifPresent(signal));
    }

    private List<ProcessStatus> listProcesses(ServerInstance instance) throws IOException {
        List<ProcessStatus> processes = scanner.scanProcesses()
                .listProcesses(getRecord(instance), knownProcesses.getOrDefault(instance.instanceId(), List.of()));
        knownProcesses.put(instance.instanceId(), processes);
        return processes;
    }

    long countScans() {
        return scanner.countScans();
    }

    private ProcessRecord getRecord(ServerInstance instance) {
        return Objects.requireNonNull(records.get(instance.instanceId()), () -> "unknown instance: " + instance);
    }
}
