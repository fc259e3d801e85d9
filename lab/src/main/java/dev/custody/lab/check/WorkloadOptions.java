package dev.custody.lab.check;

import dev.custody.cli.UnitConverters.Size;
import dev.custody.cli.client.ClusterClient;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Recorder;
import dev.custody.lab.check.recording.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of the commands that record a history. */
final class WorkloadOptions {
    private static final int MAX_GROUP_COUNT = 1000;

    @Option(names = "--history", paramLabel = "FILE", required = true, description = "The history file to create.")
    Path historyFile;

    @Option(names = "--seed", paramLabel = "NUMBER", description = "Seeds the clients and the faults. Default: 1.")
    long seed = 1;

    @Option(names = "--groups", paramLabel = "COUNT", description = "Groups to create, of 5 disks each. Default: 8.")
    int groupCount = 8;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            converter = Size.class,
            description =
                    "The size of each disk, with which the largest writes grow. Default: 2MiB. Use 32MiB to test bulk transfers.")
    long diskBytes = Workload.MIN_DISK_BYTES;

    @Option(
            names = "--operations",
            description =
                    "Also fail over, apply plans, restore, drill, resize, pause, copy and delete, with automatic takeover on.")
    boolean usesAllOperations;

    @Option(
            names = "--branches",
            description =
                    "Also keep peer branches as backups, and take over right after stand-downs, to read what they adopted.")
    boolean usesBranchOperations;

    @Option(
            names = "--strict-rpo",
            description = "Give the groups rpo_policy: strict, and test the RPO during cuts too.")
    boolean usesStrictRpo;

    @Option(
            names = "--recovery-points",
            description = "Give the groups a schedule of recovery points, and read and lock those.")
    boolean usesRecoveryPoints;

    /** Only {@code check run} has this option. */
    boolean usesWitness;

    Recorder createRecorder(ClusterClient client, HistoryFile history) {
        return new Recorder(
                client,
                history,
                new Workload(
                        seed,
                        groupCount,
                        Math.toIntExact(diskBytes),
                        usesAllOperations,
                        usesBranchOperations,
                        usesStrictRpo,
                        usesRecoveryPoints,
                        usesWitness));
    }

    HistoryFile createHistory(boolean faultsRecorded) throws IOException {
        if (groupCount < 2 || groupCount > MAX_GROUP_COUNT) {
            throw new IllegalArgumentException(
                    "groups=%d must be between 2 and %d".formatted(groupCount, MAX_GROUP_COUNT));
        }
        if (diskBytes <= 0 || diskBytes > Workload.MAX_DISK_BYTES || diskBytes % Workload.MIN_DISK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "disk-size=%d must be a multiple of 2MiB, from 2MiB to 1GiB".formatted(diskBytes));
        }
        if (Files.exists(historyFile)) {
            throw new IllegalArgumentException("history=%s already exists; choose another file".formatted(historyFile));
        }
        var history = new HistoryFile(historyFile);
        history.appendEvent(new Start(
                seed,
                System.currentTimeMillis(),
                faultsRecorded,
                Recorder.RPO.toMillis(),
                usesAllOperations || usesWitness ? Recorder.AUTO_TAKEOVER.toMillis() : null,
                usesStrictRpo,
                usesWitness));
        return history;
    }
}
