package dev.custody.storage.log;

import dev.custody.model.Stored;
import dev.custody.storage.GroupLog;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries from {@code firstIndex} on are in {@code archives} and then in {@code tail}. */
public record LogImage(
        @Stored("firstIndex") long firstIndex,
        @Stored("precedingTerm") long precedingTerm,
        @Stored("archives") List<Archive> archives,
        @Stored("tail") List<EntryLocation> tail,
        @Stored("retainedIndex") long retainedIndex,
        @Stored("replicaState") byte[] replicaState,
        @Stored("gap") @Nullable LogGap gap) {
    public static LogImage createEmpty(long precedingIndex, long precedingTerm, byte[] replicaState) {
        return new LogImage(
                precedingIndex + 1, precedingTerm, List.of(), List.of(), GroupLog.NO_RETENTION, replicaState, null);
    }

    public LogImage withGap(@Nullable LogGap newGap) {
        return new LogImage(firstIndex, precedingTerm, archives, tail, retainedIndex, replicaState, newGap);
    }

    /** Lists the files of the entries, and those of the gap. */
    public List<String> listHeldFiles() {
        return gap == null
                ? listFiles()
                : Stream.concat(listFiles().stream(), gap.fileNames().stream()).toList();
    }

    public List<String> listFiles() {
        return Stream.concat(
                        archives.stream().flatMap(Archive::streamFileNames),
                        tail.stream().map(EntryLocation::fileName))
                .distinct()
                .toList();
    }
}
