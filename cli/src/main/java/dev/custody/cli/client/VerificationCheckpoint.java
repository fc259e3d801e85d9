package dev.custody.cli.client;

import dev.custody.config.YamlFiles;
import dev.custody.model.DiskSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How far each group has been found identical on all its replicas, so that another run can continue there. Thread-safe. */
public final class VerificationCheckpoint {
    /** What was compared. A position is void once any of it has changed. */
    record Subject(Map<String, Long> epochs, Set<GroupVerifier.Replica> replicas, List<DiskSpec> disks) {}

    /**
     * The disks before {@code diskIndex} are identical, and so is that disk below {@code offsetBytes}.
     *
     * @param replicaIds by {@code REGION/NODE}, the IDs of the replicas that were compared; null in a file of 0.4.0
     */
    record Position(
            Subject subject,
            int diskIndex,
            long offsetBytes,
            long equalDataBytes,
            @Nullable Map<String, String> replicaIds) {}

    private record Content(Map<String, Position> verifiedGroups) {}

    private final @Nullable Path file;
    private final Map<String, Position> positionsByGroup = new ConcurrentHashMap<>();

    /** Reads {@code file} if it exists, and creates it otherwise. Without a file, nothing is stored. */
    public VerificationCheckpoint(@Nullable Path file) {
        this.file = file;
        if (file != null && Files.exists(file)) {
            positionsByGroup.putAll(YamlFiles.read(file, Content.class).verifiedGroups());
        }
        writeFile();
    }

    @Nullable
    Position findPosition(String groupName, Subject subject) {
        Position position = positionsByGroup.get(groupName);
        return position != null && position.subject().equals(subject) ? position : null;
    }

    void setPosition(String groupName, Position position) {
        positionsByGroup.put(groupName, position);
    }

    void removePosition(String groupName) {
        positionsByGroup.remove(groupName);
    }

    void writeFile() {
        if (file != null) {
            YamlFiles.write(file, new Content(new TreeMap<>(positionsByGroup)));
        }
    }

    public void deleteFile() throws IOException {
        if (file != null) {
            Files.deleteIfExists(file);
        }
    }
}
