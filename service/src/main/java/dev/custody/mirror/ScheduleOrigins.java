package dev.custody.mirror;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;

/**
 * When applies added the entries of a recovery point schedule. A delta can carry several applies, and these times tell the standby
 * whether an entry's {@code keep} was lowered, or the entry was removed and another with its period added. An entry whose lower
 * {@code keep} has not shortened the existing points counts as added.
 */
public record ScheduleOrigins(@Wire(1) @Stored("origins") List<Origin> origins) {
    public record Origin(
            @Wire(1) @Stored("everyMillis") long everyMillis,
            @Wire(2) @Stored("timeMillis") long timeMillis) {}

    /** Returns 0 for an entry without a recorded origin, such as one that the group was created with. */
    long getTimeMillis(long everyMillis) {
        return origins.stream()
                .filter(origin -> origin.everyMillis() == everyMillis)
                .mapToLong(Origin::timeMillis)
                .findFirst()
                .orElse(0);
    }
}
