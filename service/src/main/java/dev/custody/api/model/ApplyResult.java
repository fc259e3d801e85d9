package dev.custody.api.model;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.RefusalReason;
import dev.custody.model.SpecDifference;
import dev.custody.model.SpecEffect;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/groups/apply}. Send the whole file to both regions: each changes the groups that are
 * its own and skips the rest. A region that refuses one group changes none, so a dry run in both regions first makes
 * the file all-or-nothing. Applying a file again is harmless.
 *
 * @param repeated in a dry run, whether the region has had this file under this request ID before
 */
public record ApplyResult(String region, boolean dryRun, List<GroupChange> results, boolean repeated) {
    public ApplyResult(String region, boolean dryRun, List<GroupChange> results) {
        this(region, dryRun, results, false);
    }

    /** In a dry run, what would happen. */
    public enum Change {
        CREATED,
        UPDATED,
        UNCHANGED,
        /** The managed servers that lose a disk are stopping. They start again unless the request is repeated within 15 s. */
        STOPPING,
        /** The group is the peer region's to change, or another group of the file was refused or failed its check. */
        SKIPPED,
        REFUSED,
        /** The group's primary did not answer. The change may still take effect. */
        FAILED
    }

    /**
     * A skipped group has the {@code reason} {@code NOT_ACTIVE} if this region holds its disks, as the standby. {@code backupId} keeps the removed disks.
     *
     * @param pointEffects the effects on recovery points. The command of release 0.4.0 could not parse their kind in {@code effects}
     */
    public record GroupChange(
            String group,
            Change change,
            @Nullable RefusalReason reason,
            String message,
            List<SpecDifference> differences,
            List<SpecEffect> effects,
            @Nullable String backupId,
            List<SpecEffect> pointEffects) {
        public GroupChange {
            // A node of release 0.4.0 sends none.
            pointEffects = requireNonNullElse(pointEffects, List.of());
        }

        /** Divides {@code allEffects} between {@code effects} and {@code pointEffects}. */
        public GroupChange(
                String group,
                Change change,
                @Nullable RefusalReason reason,
                String message,
                List<SpecDifference> differences,
                List<SpecEffect> allEffects,
                @Nullable String backupId) {
            this(
                    group,
                    change,
                    reason,
                    message,
                    differences,
                    allEffects.stream()
                            .filter(effect -> effect.kind() != SpecEffect.Kind.SHORTEN_KEEP)
                            .toList(),
                    backupId,
                    allEffects.stream()
                            .filter(effect -> effect.kind() == SpecEffect.Kind.SHORTEN_KEEP)
                            .toList());
        }

        public List<SpecEffect> listAllEffects() {
            return Stream.concat(effects.stream(), pointEffects.stream()).toList();
        }

        /** For every change but an update. */
        public GroupChange(String group, Change change, @Nullable RefusalReason reason, String message) {
            this(group, change, reason, message, List.of(), List.of(), null);
        }
    }
}
