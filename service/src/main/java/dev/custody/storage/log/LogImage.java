package dev.custody.storage.log;

import dev.custody.model.Stored;
import dev.custody.storage.GroupLog;
import java.util.List;
import java.util.stream.Stream;

/** The entries from {@code firstIndex} on are in {@code archives} and then in {@code tail}. */
public record LogImage(
        @Stored("firstIndex") long firstIndex,
        @Stored("precedingTerm") long precedingTerm,
        @Stored("archives") List<Archive> archives,
        @Stored("tail") List<EntryLocation> tail,
        @Stored("retainedIndex") long retainedIndex,
        @Stored("replicaState") byte[] replicaState) {
    public static LogImage createEmpty(long precedingIndex, long precedingTerm, byte[] replicaState) {
        return new LogImage(
                precedingIndex + 1, precedingTerm, List.of(), List.of(), GroupLog.NO_RETENTION, replicaState);
    }

    public List<String> listFiles() {
        return Stream.concat(
                        archives.stream().flatMap(Archive::streamFileNames),
                        tail.stream().map(EntryLocation::fileName))
                .distinct()
                .toList();
    }
}
