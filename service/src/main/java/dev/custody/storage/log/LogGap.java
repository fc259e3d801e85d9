package dev.custody.storage.log;

import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A start could not read the shared log at {@code position} of a segment, so one group's log may lack its last entries.
 *
 * @param lastSegmentNumber the last segment that the start found
 * @param lastEntry the end of the group's log before the gap, or null if reading the segments again cannot complete that log
 * @param fileNames those segments and the bulk files to which they may refer, which are kept for another attempt
 */
public record LogGap(
        @Stored("segmentNumber") long segmentNumber,
        @Stored("position") int position,
        @Stored("lastSegmentNumber") long lastSegmentNumber,
        @Stored("lastEntry") @Nullable LogPosition lastEntry,
        @Stored("fileNames") List<String> fileNames) {}
