package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatTime;

import dev.custody.api.model.BackupView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.LostRange;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Show a backup's label and disks.")
final class BackupShowCommand extends ClusterCommand {
    @Mixin
    private BackupReference reference;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        MergedBackup backup = MergedBackup.mergeCopies(reportFailures(reference
                        .restrictClient(cluster)
                        .findInRegions("backup " + reference.id, region -> region.findBackup(reference.id)))
                .responses()
                .values());
        output.printResult(
                backup,
                () -> formatLabel(backup) + "\n"
                        + GroupShowCommand.formatDisks(backup.label().spec()));
        return ExitCode.DONE;
    }

    private static String formatLabel(MergedBackup merged) {
        BackupView backup = merged.label();
        return new Table()
                .addRow("Backup", backup.id())
                .addRow("Group", backup.group())
                .addRow("Region", backup.region())
                .addRow("Stored in", merged.formatCopies())
                .addRow("Made by", Formats.formatEnum(backup.cause()))
                .addRow(
                        "Quiesced",
                        backup.quiesced() == null ? "-" : backup.quiesced() ? "yes" : "no; the freeze failed")
                .addRow("Held", backup.held() ? "yes" : "no")
                .addRow("Held until", backup.heldUntilMillis() == null ? "-" : formatTime(backup.heldUntilMillis()))
                .addRow("Expires", backup.expiryTimeMillis() == null ? "never" : formatTime(backup.expiryTimeMillis()))
                .addRow("Epoch", backup.epoch())
                .addRow("Spanned epochs", Formats.formatList(backup.spannedEpochs()))
                .addRow("Fork snapshot", backup.forkSnapshot())
                .addRow("Writes from", backup.forkTimeMillis() == 0 ? "-" : formatTime(backup.forkTimeMillis()))
                .addRow("Writes until", formatTime(backup.sealTimeMillis()))
                .addRow("Replaced by", Objects.requireNonNullElse(backup.replacedBy(), "-"))
                .addRow("Diverged", formatBytes(backup.divergedBytes()))
                .addRow("Differing", formatBytes(backup.differingBytes()))
                .addRow(
                        "Lost",
                        backup.lostRanges().isEmpty() ? "none known" : LostRange.abbreviateRanges(backup.lostRanges()))
                .addRow("Request ID", backup.requestId())
                .addRow("Operator", backup.operator())
                .addRow("NBD export", "backup:" + backup.id() + "/DISK")
                .addRow("Fork export", formatForkExport(merged))
                .formatRows();
    }

    private static String formatForkExport(MergedBackup backup) {
        List<String> regionNames = backup.copies().stream()
                .filter(copy -> copy.forkId() != null)
                .map(MergedBackup.Copy::storedIn)
                .toList();
        return regionNames.isEmpty()
                ? "none; no copy retains a fork"
                : "fork:%s/DISK in %s".formatted(backup.label().id(), String.join(", ", regionNames));
    }
}
