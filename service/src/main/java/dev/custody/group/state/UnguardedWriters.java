package dev.custody.group.state;

import dev.custody.mirror.Layout;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections that have attached to {@code GROUP/DISK}, and whose clients have not sent DISC. Such a client may
 * reconnect at any time, also after a restart of its node, and write its cached state onto whatever the disk then holds.
 */
public final class UnguardedWriters {
    private static final int MAX_WRITER_COUNT = 1024;

    /** By connection ID, oldest first. */
    @Stored("descriptions")
    private final Map<Long, String> descriptions = new LinkedHashMap<>();

    /** Whether a writer was dropped at {@link #MAX_WRITER_COUNT}, so that its end can no longer be known. */
    @Stored("isIncomplete")
    private boolean isIncomplete;

    /** Releases before 0.3.0 logged no clients, so the last writer of any other disk that has had one is unknown. */
    @Stored("trackedDiskNumbers")
    private final Set<Integer> trackedDiskNumbers = new TreeSet<>();

    /** Whether an operator has confirmed with {@code --force} that all clients, those unknown ones included, have stopped. */
    @Stored("isCleared")
    private boolean isCleared;

    public boolean containsWriter(long connectionId) {
        return descriptions.containsKey(connectionId);
    }

    /** Returns null if no client may reconnect. {@code writtenDiskNumbers} are the disks that have had a writer session. */
    @Nullable
    String describeWriters(Set<Integer> writtenDiskNumbers, @Nullable Layout layout) {
        List<String> result = new ArrayList<>(descriptions.values());
        if (isIncomplete) {
            result.add("clients beyond the newest " + MAX_WRITER_COUNT);
        }
        if (!isCleared
                && writtenDiskNumbers.stream()
                        .anyMatch(diskNumber ->
                                !trackedDiskNumbers.contains(diskNumber) && !isExempt(diskNumber, layout))) {
            result.add("any client from before the upgrade to 0.3.0");
        }
        return result.isEmpty() ? null : NameLists.abbreviateNames(result);
    }

    /** A managed server has always had an epoch in its export name, and a drill's data is disposable. */
    private static boolean isExempt(int diskNumber, @Nullable Layout layout) {
        return layout != null
                && (layout.isManagedDisk(diskNumber)
                        || Names.isDrillName(layout.spec().name()));
    }

    void recordTrackedSession(int diskNumber) {
        trackedDiskNumbers.add(diskNumber);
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
                isCleared = true;
            }
        }
    }
}
