package dev.custody.group.state;

import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The connections that have written on {@code GROUP/DISK}, and that their clients have not closed. Such a client may
 * reconnect at any time, also after a restart of its node, and write its cached state onto whatever the disk then holds.
 */
public final class UnguardedWriters {
    private static final int MAX_WRITER_COUNT = 128;

    /** By connection ID, oldest first. */
    @Stored("descriptions")
    private final Map<Long, String> descriptions = new LinkedHashMap<>();

    /** Whether a writer was dropped at {@link #MAX_WRITER_COUNT}, so that its end can no longer be known. */
    @Stored("isIncomplete")
    private boolean isIncomplete;

    public boolean containsWriter(long connectionId) {
        return descriptions.containsKey(connectionId);
    }

    public List<String> listDescriptions() {
        List<String> result = new ArrayList<>(descriptions.values());
        if (isIncomplete) {
            result.add("clients beyond the newest " + MAX_WRITER_COUNT);
        }
        return result;
    }

    void apply(GroupCommand.UnguardedWriterCommand command) {
        switch (command) {
            case GroupCommand.AddUnguardedWriter(long connectionId, String description) -> {
                descriptions.put(connectionId, description);
                if (descriptions.size() > MAX_WRITER_COUNT) {
                    descriptions.remove(descriptions.keySet().iterator().next());
                    isIncomplete = true;
                }
            }
            case GroupCommand.RemoveUnguardedWriter(long connectionId) -> descriptions.remove(connectionId);
            case GroupCommand.ClearUnguardedWriters _ -> {
                descriptions.clear();
                isIncomplete = false;
            }
        }
    }
}
