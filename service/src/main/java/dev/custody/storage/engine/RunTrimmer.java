package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Run;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Frees the start of each of a group's run files that a rewrite has consumed in part. */
final class RunTrimmer {
    private final StorageContext context;
    private Map<String, Long> freedPositions = Map.of();

    RunTrimmer(StorageContext context) {
        this.context = context;
    }

    /** {@code neededRuns} are those of the durable manifest and of the running rewrites. */
    void trimFiles(List<Run> neededRuns) {
        Map<String, Long> positions = new TreeMap<>();
        neededRuns.stream()
                .filter(Run::isPacked)
                .forEach(run ->
                        positions.merge(run.fileName(), run.startPosition() / BLOCK_BYTES * BLOCK_BYTES, Math::min));
        neededRuns.stream()
                .filter(Run::hasUnreadBlocks)
                .flatMap(run -> run.listFiles().stream())
                .forEach(positions::remove);

        // The first block has the file's header.
        positions.values().removeIf(position -> position <= BLOCK_BYTES);
        positions.forEach(
                (name, position) -> freeRange(name, freedPositions.getOrDefault(name, (long) BLOCK_BYTES), position));
        freedPositions = positions;
    }

    private void freeRange(String fileName, long startPosition, long endPosition) {
        if (startPosition >= endPosition) {
            return;
        }
        FileRegistry.Hold hold = context.files().holdFiles(List.of(fileName));
        context.reads()
                .runAfterPendingReads(() -> context.loop()
                        .runInBackground(
                                () -> {
                                    punchHole(fileName, startPosition, endPosition - startPosition);
                                    return hold;
                                },
                                FileRegistry.Hold::releaseAll));
    }

    private void punchHole(String fileName, long position, long length) {
        try {
            context.volume().punchHole(fileName, position, length);
        } catch (CorruptDataException _) {
            // The file is missing, which its next read reports.
        }
    }
}
