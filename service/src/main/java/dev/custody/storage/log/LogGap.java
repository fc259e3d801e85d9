package dev.custody.storage.log;

import dev.custody.model.LogPosition;
import dev.custody.model.Stored;
import dev.custody.storage.file.FileKind;
import java.util.List;

/**
 * A start could not read the shared log at {@code position} of a segment, so one group's log may lack its last entries.
 *
 * @param lastSegmentNumber the last segment that the start found, or that a later one with another gap found
 * @param lastEntry the end of the group's log before the gap
 * @param fileNames those segments and the bulk files to which they may refer, which are kept for another attempt
 * @param tailNumbers the segments that were the last at one of those starts, and so may end in a torn record
 */
public record LogGap(
        @Stored("segmentNumber") long segmentNumber,
        @Stored("position") int position,
        @Stored("lastSegmentNumber") long lastSegmentNumber,
        @Stored("lastEntry") LogPosition lastEntry,
        @Stored("fileNames") List<String> fileNames,
        @Stored("tailNumbers") List<Long> tailNumbers) {
    /** Omits the segments between two gaps, which a start has replayed. */
    public List<Long> listSegmentNumbers() {
        return fileNames.stream()
                .filter(FileKind.SEGMENT::matchesName)
                .map(FileKind::parseNumber)
                .filter(number -> number >= segmentNumber)
                .sorted()
                .toList();
    }

    /** Returns this gap from a later position on, which follows {@code newLastEntry}. */
    public LogGap moveStart(long newSegmentNumber, int newPosition, LogPosition newLastEntry) {
        return new LogGap(newSegmentNumber, newPosition, lastSegmentNumber, newLastEntry, fileNames, tailNumbers);
    }
}
