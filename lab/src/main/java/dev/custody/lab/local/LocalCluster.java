package dev.custody.lab.local;

import dev.custody.cli.client.ClusterClient;
import dev.custody.config.Tokens;
import dev.custody.config.YamlFiles;
import dev.custody.lab.link.LinkConfiguration;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkSettings;
import dev.custody.lab.link.LinkStatus;
import dev.custody.lab.local.DetachedProcess.Signal;
import dev.custody.servers.process.ManagedProcess;
import dev.custody.servers.process.ProcessDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Two regions and a link emulator as detached processes on this machine. This object is only a handle: the state is in
 * the cluster's directory, and the processes run until {@link #stopAllProcesses}.
 */
public final class LocalCluster {
    public static final String NORTH = "north";
    public static final String SOUTH = "south";
    public static final List<String> REGIONS = List.of(NORTH, SOUTH);
    private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(10);

    /** Long enough for a node to hand over 40,000 groups. */
    private static final Duration HANDOVER_GRACE_PERIOD = Duration.ofMinutes(2);

    private final ClusterLayout layout;
    private final ProcessTable processes;

    private LocalCluster(Path directory) {
        layout = new ClusterLayout(directory);
        processes = new ProcessTable(layout);
    }

    public static boolean isClusterDirectory(Path directory) {
        return Files.exists(new ClusterLayout(directory).getStateFile());
    }

    /** Creates a cluster and returns when its regions are ready and paired. A failure leaves no process running. */
    public static LocalCluster create(Path directory, ClusterOptions options, PortBlock ports) throws IOException {
        LocalCluster cluster = new LocalCluster(directory);
        new ClusterProvisioner(cluster.layout, options, ports).writeClusterFiles();
        cluster.startAllProcesses();
        return cluster;
    }

    /** Returns a handle on an existing cluster, running or not. */
    public static LocalCluster open(Path directory) {
        if (!isClusterDirectory(directory)) {
            throw new IllegalArgumentException(
                    "%s has no cluster.json; create a cluster with: custody local up --dir %1$s".formatted(directory));
        }
        return new LocalCluster(directory);
    }

    public static String getPeerRegion(String region) {
        return region.equals(NORTH) ? SOUTH : NORTH;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    public LocalWitness getWitness() {
        return new LocalWitness(this, processes);
    }

    public ClusterState readState() {
        return processes.readState();
    }

    public List<LocalNode> listNodes(String region) {
        return readState().nodes().stream()
                .filter(node -> node.region().equals(region))
                .toList();
    }

    /** Starts or resumes whatever is not running, and returns when ready. A failure stops what this call started. */
    public void startAllProcesses() throws IOException {
        List<String> startedNames = new ArrayList<>();
        try {
            for (String processName : listProcessNames()) {
                DetachedProcess process = processes.findLiveProcess(processName);
                if (process == null) {
                    startedNames.add(processName);
                    processes.startProcess(processName);
                } else if (process.isPaused()) {
                    process.sendSignal(Signal.CONT);
                }
            }
            new ClusterStartup(this, processes, listProcessNames()).pairRegions();
        } catch (IOException | RuntimeException failure) {
            processes.killProcesses(startedNames);
            throw failure;
        }
    }

    /** Stops the nodes, the managed servers that they started, and the link emulator. The data stays. */
    public void stopAllProcesses() throws IOException {
        // The nodes go first, or they would restart the servers.
        processes.terminateProcesses(listProcessNames(), STOP_GRACE_PERIOD);
        // Without a gateway a server has nothing to flush. Listing again finds children forked in between.
        for (var servers = listServerProcesses(); !servers.isEmpty(); servers = listServerProcesses()) {
            DetachedProcess.killProcesses(servers);
        }
    }

    /** Sends SIGKILL to the nodes together, and returns when they have exited. Their managed servers keep running. */
    public void killNodes(List<String> nodeNames) throws IOException {
        nodeNames.forEach(readState()::getNode);
        processes.killProcesses(nodeNames);
    }

    /** Sends SIGTERM, and returns when the node has exited. */
    public void terminateNode(String nodeName) throws IOException {
        processes.terminateProcesses(List.of(readState().getNode(nodeName).name()), HANDOVER_GRACE_PERIOD);
    }

    /** Sends SIGSTOP. */
    public void pauseNode(String nodeName) throws IOException {
        DetachedProcess process = getNodeProcess(nodeName);
        process.sendSignal(Signal.STOP);
        if (!Polling.waitUntil(STOP_GRACE_PERIOD, process::isPaused)) {
            throw processes.createFailure(nodeName, "did not stop on SIGSTOP");
        }
    }

    public void resumeNode(String nodeName) throws IOException {
        getNodeProcess(nodeName).sendSignal(Signal.CONT);
    }

    /**
     * Starts the node unless it is alive. A restarted node may need every other node of its region, so this waits for
     * readiness only if they are all running, and returns whether it did.
     */
    public boolean startNode(String nodeName) throws IOException {
        List<LocalNode> regionNodes = listNodes(readState().getNode(nodeName).region());
        processes.startProcess(nodeName);
        for (LocalNode node : regionNodes) {
            DetachedProcess process = processes.findLiveProcess(node.name());
            if (process == null || process.isPaused()) {
                processes.checkAlive(nodeName);
                return false;
            }
        }
        new ClusterStartup(
                        this,
                        processes,
                        regionNodes.stream().map(LocalNode::name).toList())
                .waitUntilReady(regionNodes);
        return true;
    }

    /** Starts the node's process, and does not wait until it is ready. */
    public void launchNode(String nodeName) throws IOException {
        processes.startProcess(nodeName);
    }

    public ClusterClient createClient() {
        return ClusterClient.createFromFile(layout.getClientConfigurationFile());
    }

    public LinkControl connectLink() throws IOException {
        if (processes.findLiveProcess(ClusterLayout.LINK_NAME) == null) {
            throw new IOException(
                    "the link emulator is not running; start it with: custody local up --dir " + layout.directory());
        }
        return new LinkControl(readState().linkControlUrl(), readToken());
    }

    /** Changes the running link, and the settings with which the emulator restarts. */
    public LinkStatus updateLinkSettings(LinkSettings settings) throws IOException {
        LinkStatus status = connectLink().updateSettings(settings);
        Path file = layout.getConfigurationFile(ClusterLayout.LINK_NAME);
        YamlFiles.write(file, YamlFiles.read(file, LinkConfiguration.class).withSettings(settings));
        return status;
    }

    /** Lists the live processes of the managed servers in {@code region}. */
    public List<ManagedProcess> listManagedServers(String region) throws IOException {
        List<ManagedProcess> servers = new ArrayList<>();
        for (LocalNode node : listNodes(region)) {
            servers.addAll(ProcessDriver.listManagedProcesses(node.dataDirectory()));
        }
        return servers;
    }

    public String readToken() {
        return Tokens.readToken(layout.getTokenFile());
    }

    private List<DetachedProcess> listServerProcesses() throws IOException {
        List<DetachedProcess> serverProcesses = new ArrayList<>();
        for (String region : REGIONS) {
            for (ManagedProcess server : listManagedServers(region)) {
                DetachedProcess process = DetachedProcess.findProcess(server.pid());
                if (process != null) {
                    serverProcesses.add(process);
                }
            }
        }
        return serverProcesses;
    }

    private List<String> listProcessNames() {
        List<String> processNames = new ArrayList<>(List.of(ClusterLayout.LINK_NAME));
        readState().nodes().forEach(node -> processNames.add(node.name()));
        if (readState().hasWitness()) {
            processNames.addAll(LocalWitness.PROCESS_NAMES);
        }
        return processNames;
    }

    private DetachedProcess getNodeProcess(String nodeName) throws IOException {
        DetachedProcess process = readState().getNode(nodeName).findProcess();
        if (process == null || !process.isAlive()) {
            throw new IOException("%s is not running; start it with: custody local node start %1$s --dir %2$s"
                    .formatted(nodeName, layout.directory()));
        }
        return process;
    }
}
