package dev.custody.cli.commands;

import static java.util.stream.Collectors.joining;

import dev.custody.api.model.BackupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.BackupInspector;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.DiskSpec;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Read every block of backups, their forks and their copies, and check it against its checksum.")
final class BackupVerifyCommand extends BackupReadCommand {
    /** {@code complete} is false if a region did not answer, so that {@code intact} may not cover every copy. */
    record Document(String id, boolean intact, boolean complete, List<Disk> disks, List<Disk> forkDisks) {}

    private static final String FORK_SUMMARY = " with its fork";

    /** {@code error} is null for an intact disk, and {@code dataBytes} for one that could not be read to its end. */
    record Disk(
            String region,
            String name,
            @Nullable Long dataBytes,
            @Nullable String error,
            List<LostRange> lostRanges) {}

    @Option(
            names = "--checkpoint-directory",
            paramLabel = "DIR",
            description =
                    "Record each intact copy in DIR and skip those recorded there, so that repeating the command resumes it.")
    private @Nullable Path checkpointDirectory;

    @Override
    int runCommand(ClusterClient cluster) {
        if (!selectionOptions.isSingleId() || checkpointDirectory != null) {
            BackupListing listing = listSelectedBackups(cluster);
            return readBackups(
                    listing.backups(),
                    listing.isComplete(),
                    (backup, progressListener) -> verifyCopy(cluster, backup, progressListener));
        }
        String backupId = selectionOptions.ids.getFirst();
        ProgressPrinter progress = new ProgressPrinter(output);
        List<Disk> disks = new ArrayList<>();
        RegionResponses<BackupView> copies = reportFailures(regionFilter
                .restrictClient(cluster)
                .findInRegions("backup " + backupId, region -> region.findBackup(backupId)));
        List<Disk> forkDisks = new ArrayList<>();
        copies.responses().forEach((regionName, backup) -> {
            LongConsumer progressListener = byteCount ->
                    progress.printProgress("%s verified in %s".formatted(Formats.formatBytes(byteCount), regionName));
            List<Disk> copyDisks = verifyDisks(cluster, backup, progressListener);
            disks.addAll(copyDisks);
            forkDisks.addAll(verifyDisks(
                    cluster,
                    findFork(cluster, backup),
                    byteCount -> progressListener.accept(sumDataBytes(copyDisks) + byteCount)));
        });
        List<Disk> allDisks = joinDisks(disks, forkDisks);
        boolean intact = allDisks.stream().allMatch(disk -> disk.error() == null);
        Table table = new Table("REGION", "DISK", "DATA", "RESULT");
        allDisks.forEach(disk -> table.addRow(
                disk.region(),
                disk.name(),
                Formats.formatBytes(disk.dataBytes()),
                Objects.requireNonNullElse(disk.error(), "intact")));
        output.printResult(
                new Document(backupId, intact, copies.failures().isEmpty(), disks, forkDisks), table::formatRows);
        return intact ? ExitCode.DONE : ExitCode.ERROR;
    }

    private String verifyCopy(ClusterClient cluster, BackupView backup, LongConsumer progressListener)
            throws IOException {
        Path checkpointFile = checkpointDirectory == null
                ? null
                : Files.createDirectories(checkpointDirectory)
                        .resolve("%s.%s.verified"
                                .formatted(
                                        Names.checkId("backup", backup.id()),
                                        Names.checkName("region", backup.storedIn())));
        BackupView fork = findFork(cluster, backup);
        if (checkpointFile != null && Files.exists(checkpointFile)) {
            boolean coversFork = fork == null
                    || (fork.lostRanges().isEmpty()
                            && Files.readString(checkpointFile).contains(FORK_SUMMARY));
            if (backup.lostRanges().isEmpty() && coversFork) {
                return "skipped, verified at "
                        + Files.getLastModifiedTime(checkpointFile).toInstant().truncatedTo(ChronoUnit.SECONDS);
            }
            Files.delete(checkpointFile);
        }
        List<Disk> disks = verifyDisks(cluster, backup, progressListener);
        List<Disk> forkDisks =
                verifyDisks(cluster, fork, byteCount -> progressListener.accept(sumDataBytes(disks) + byteCount));
        String summary = summarizeDisks(joinDisks(disks, forkDisks)) + (fork == null ? "" : FORK_SUMMARY);
        if (checkpointFile != null) {
            Files.writeString(checkpointFile, summary + "\n");
        }
        return summary;
    }

    private static @Nullable BackupView findFork(ClusterClient cluster, BackupView backup) {
        String forkId = backup.forkId();
        return forkId == null
                ? null
                : cluster.getRegion(backup.storedIn())
                        .findBackup(forkId)
                        .orElseThrow(() -> new CommandException("backup %s was deleted in %s during its verification"
                                .formatted(backup.id(), backup.storedIn())));
    }

    private static List<Disk> joinDisks(List<Disk> disks, List<Disk> forkDisks) {
        return Stream.concat(
                        disks.stream(),
                        forkDisks.stream()
                                .map(disk -> new Disk(
                                        disk.region(),
                                        disk.name() + " (fork)",
                                        disk.dataBytes(),
                                        disk.error(),
                                        disk.lostRanges())))
                .toList();
    }

    /** Throws the errors of the disks that are not intact. */
    private static String summarizeDisks(List<Disk> disks) throws IOException {
        String errors = disks.stream()
                .filter(disk -> disk.error() != null)
                .map(disk -> disk.name() + ": " + disk.error())
                .collect(joining("; "));
        if (!errors.isEmpty()) {
            throw new IOException(errors);
        }
        return "intact, " + Formats.formatBytes(sumDataBytes(disks));
    }

    private static long sumDataBytes(List<Disk> disks) {
        return disks.stream()
                .mapToLong(disk -> Objects.requireNonNullElse(disk.dataBytes(), 0L))
                .sum();
    }

    private List<Disk> verifyDisks(
            ClusterClient cluster, @Nullable BackupView backup, LongConsumer totalBytesListener) {
        if (backup == null) {
            return List.of();
        }
        List<Disk> disks = new ArrayList<>();
        for (DiskSpec disk : backup.spec().listDisks()) {
            long earlierBytes = sumDataBytes(disks);
            disks.add(verifyDisk(
                    cluster.getRegion(backup.storedIn()),
                    backup.id(),
                    disk,
                    byteCount -> totalBytesListener.accept(earlierBytes + byteCount)));
        }
        return disks;
    }

    private Disk verifyDisk(ApiClient region, String backupId, DiskSpec disk, LongConsumer progressListener) {
        try {
            BackupInspector.Verification result =
                    new BackupInspector(region, backupId).verifyDisk(disk, output::printWarning, progressListener);
            String error =
                    result.lostRanges().isEmpty() ? null : "lost " + LostRange.abbreviateRanges(result.lostRanges());
            return new Disk(region.getRegionName(), disk.name(), result.dataBytes(), error, result.lostRanges());
        } catch (IOException exception) {
            return new Disk(region.getRegionName(), disk.name(), null, exception.getMessage(), List.of());
        }
    }
}
