package dev.custody.storage.file;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tracks the files that one background job writes, so that they are synced together. */
public final class OutputFiles {
    private final StorageContext context;
    private final List<String> createdNames = new ArrayList<>();
    private final Set<String> changedNames = new LinkedHashSet<>();
    private int syncedCreationCount;

    public OutputFiles(StorageContext context) {
        this.context = context;
    }

    /** Syncs what has changed since the previous call. */
    public static void syncAll(Volume volume, List<OutputFiles> outputs) {
        List<String> names =
                outputs.stream().flatMap(output -> output.changedNames.stream()).toList();
        volume.syncFiles(names);
        volume.releaseFiles(names);
        if (outputs.stream().anyMatch(output -> output.createdNames.size() > output.syncedCreationCount)) {
            volume.syncDirectory();
        }
        for (OutputFiles output : outputs) {
            output.changedNames.clear();
            output.syncedCreationCount = output.createdNames.size();
        }
    }

    public String createFileWithHeader(FileKind kind) {
        String name = kind.formatName(context.files().allocateFileNumber());
        createFile(name);
        write(name, 0, kind.encodeHeader());
        return name;
    }

    public void createFile(String name) {
        context.volume().createFile(name);
        createdNames.add(name);
        changedNames.add(name);
    }

    public void write(String name, long position, ByteBuffer source) {
        context.volume().write(name, position, source);
        changedNames.add(name);
    }

    public void punchHole(String name, long position, long length) {
        context.volume().punchHole(name, position, length);
        changedNames.add(name);
    }

    /** Returns the files changed since the last sync, which the caller must now sync and release itself. */
    public List<String> takeChangedNames() {
        List<String> names = List.copyOf(changedNames);
        changedNames.clear();
        return names;
    }

    public List<String> getCreatedNames() {
        return createdNames;
    }
}
