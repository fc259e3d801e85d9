package dev.custody.gateway;

import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The servers whose writes this gateway has just fenced. One that is still running reconnects at once. */
final class FencedWrites {
    private static final Duration RETENTION = Duration.ofSeconds(30);

    private record Key(ExportName export, String identity) {}

    private final EventLoop loop;
    private final Map<Key, Long> fenceMillisByKey = new HashMap<>();

    FencedWrites(EventLoop loop) {
        this.loop = loop;
    }

    void recordWrite(ExportName export, String identity) {
        var key = new Key(export, identity);
        long fenceMillis = loop.getMonotonicMillis();
        fenceMillisByKey.put(key, fenceMillis);
        loop.schedule(RETENTION, () -> fenceMillisByKey.remove(key, fenceMillis));
    }

    /** Returns the age of the client's last fenced write, or null if none is retained. */
    @Nullable
    Long findAgeMillis(ExportName export, String identity) {
        Long fenceMillis = fenceMillisByKey.get(new Key(export, identity));
        return fenceMillis == null ? null : loop.getMonotonicMillis() - fenceMillis;
    }
}
