package dev.custody.cli.commands;

import dev.custody.api.model.BackupSelection;
import dev.custody.cli.UnitConverters;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.Units;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Sets or clears the hold. A region without a copy gets an empty job, so that a retry acts on no later copy. */
abstract class BackupHoldCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    /** The end of a hold. At most one component is not null. */
    record HoldEnd(@Nullable Long timeMillis, @Nullable Long durationSeconds) {
        static final HoldEnd NONE = new HoldEnd(null, null);
    }

    static final class HoldEndConverter implements ITypeConverter<HoldEnd> {
        @Override
        public HoldEnd convert(String text) {
            try {
                return text.contains("-")
                        ? new HoldEnd(
                                UnitConverters.parseTime(text, Instant.now()).toEpochMilli(), null)
                        : new HoldEnd(null, Units.parseDuration(text).toSeconds());
            } catch (IllegalArgumentException | TypeConversionException _) {
                throw new TypeConversionException(
                        "\"%s\" is not a date, a time or a duration such as 2030-01-31, 2030-01-31T12:00:00Z or 30d"
                                .formatted(text));
            }
        }
    }

    final int setHold(ClusterClient cluster, JobAction action, HoldEnd end) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        JobTarget target =
                JobTarget.describeHold(regions.listRegions().size() > 1, end.timeMillis(), end.durationSeconds());
        return runOnSelection(regions, action, target);
    }

    @Command(name = "hold", description = "Refuse to delete backups until they are unheld.")
    static final class Hold extends BackupHoldCommand {
        @Option(
                names = "--until",
                paramLabel = "TIME",
                converter = HoldEndConverter.class,
                description =
                        "Hold all copies until a date or time, or for a duration such as 30d. No request can end this hold earlier.")
        private HoldEnd end = HoldEnd.NONE;

        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.HOLD_BACKUP, end);
        }

        @Override
        BackupSelection confirmSelection(BackupSelection selection, List<String> matchingIds) {
            if (end.equals(HoldEnd.NONE) || changeOptions.confirmed || changeOptions.dryRun) {
                return selection;
            }
            List<String> shownIds = matchingIds.stream().distinct().sorted().toList();
            askForConfirmation("Hold %s (%s)? Nobody can end this hold early, or free their space meanwhile."
                    .formatted(Formats.formatCount(shownIds.size(), "backup"), NameLists.abbreviateNames(shownIds)));
            return selection.withConfirmedIds(shownIds);
        }
    }

    @Command(name = "unhold", description = "Allow held backups to be deleted.")
    static final class Unhold extends BackupHoldCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.UNHOLD_BACKUP, HoldEnd.NONE);
        }
    }
}
