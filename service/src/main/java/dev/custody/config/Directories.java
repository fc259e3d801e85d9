package dev.custody.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file survives a power loss only if the entry of each directory above it does. */
public final class Directories {
    private Directories() {}

    /** Like {@link Files#createDirectories}, and syncs the parent of each directory that it creates. */
    public static Path createDurably(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurably(parent);
            Files.createDirectories(directory);
            syncEntries(parent);
        }
        return directory;
    }

    public static Path syncEntries(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
        return directory;
    }
}
