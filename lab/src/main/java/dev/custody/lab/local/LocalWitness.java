package dev.custody.lab.local;

import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.WitnessSetup;
import dev.custody.config.YamlFiles;
import dev.custody.lab.link.LinkConfiguration;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkSettings;
import dev.custody.model.WitnessStatus;
import dev.custody.witness.process.WitnessConfiguration;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A local cluster's witness. Each region reaches it through a link emulator of its own, which can be cut. */
public final class LocalWitness {
    static final String NAME = "witness";
    static final List<String> PROCESS_NAMES =
            List.of(NAME, formatLinkName(LocalCluster.NORTH), formatLinkName(LocalCluster.SOUTH));

    private static final String HOST = "127.0.0.1";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final ClusterLayout layout;
    private final ProcessTable processes;

    LocalWitness(LocalCluster cluster, ProcessTable processes) {
        this.cluster = cluster;
        this.layout = cluster.getLayout();
        this.processes = processes;
    }

    /** Every cluster gets these files, so that its witness has ports whenever it is added. */
    static void writeFiles(ClusterLayout layout, PortBlock ports, @Nullable Path tlsDirectory) {
        var configuration = new WitnessConfiguration(
                LocalCluster.REGIONS,
                HOST,
                ports.allocatePort(),
                layout.getDataRootDirectory().resolve(NAME),
                tlsDirectory);
        YamlFiles.write(layout.getConfigurationFile(NAME), configuration);
        for (String region : LocalCluster.REGIONS) {
            var route = new LinkConfiguration.Route(ports.allocatePort(), configuration.port(), false);
            YamlFiles.write(
                    layout.getConfigurationFile(formatLinkName(region)),
                    new LinkConfiguration(
                            ports.allocatePort(), layout.getTokenFile(), LinkSettings.DEFAULT, List.of(route)));
        }
    }

    /** Starts the processes, gives both regions the witness, and returns once both hold a lease. */
    public void addWitness() throws IOException {
        if (!Files.exists(layout.getConfigurationFile(NAME))) {
            throw new IllegalArgumentException(
                    "the cluster in %s was created by a release without a witness".formatted(layout.directory()));
        }
        for (String processName : PROCESS_NAMES) {
            processes.startProcess(processName);
        }
        var setup = new WitnessSetup(cluster.createClient());
        setup.changeWitness(
                region -> HOST + ":" + readLink(region).routes().getFirst().listenPort(), false);
        Map<String, WitnessStatus> statuses = setup.awaitLeases(new Deadline(START_TIMEOUT));
        if (!WitnessSetup.areLeased(statuses)) {
            throw processes.createFailure(NAME, "granted no leases: " + statuses);
        }
    }

    public void setCut(String region, boolean isCut) throws IOException {
        checkAdded();
        var link = new LinkControl(
                URI.create("http://%s:%d".formatted(HOST, readLink(region).controlPort())), cluster.readToken());
        var _ = isCut ? link.cutLink() : link.healLink();
    }

    /** Sends SIGKILL, and returns when the witness has exited. */
    public void killProcess() throws IOException {
        checkAdded();
        processes.killProcesses(List.of(NAME));
    }

    /** Does nothing if the witness is alive, and does not wait until it listens. */
    public void startProcess() throws IOException {
        checkAdded();
        processes.startProcess(NAME);
    }

    public Path getDataDirectory() {
        return layout.getDataRootDirectory().resolve(NAME);
    }

    private void checkAdded() {
        if (!cluster.readState().hasWitness()) {
            throw new IllegalArgumentException(
                    "the cluster has no witness; add one with: custody local up --witness --dir " + layout.directory());
        }
    }

    private LinkConfiguration readLink(String region) {
        if (!LocalCluster.REGIONS.contains(region)) {
            throw new IllegalArgumentException(
                    "unknown region \"%s\"; the cluster has %s".formatted(region, LocalCluster.REGIONS));
        }
        return YamlFiles.read(layout.getConfigurationFile(formatLinkName(region)), LinkConfiguration.class);
    }

    private static String formatLinkName(String region) {
        return "witness-link-" + region;
    }
}
