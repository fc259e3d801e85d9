package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AuditedChangeTest {
    @Test
    void endsFullQueueWithOneEventForAllLaterChanges() {
        NavigableMap<Long, AuditedChange> queue = new TreeMap<>();

        for (long logIndex = 1; logIndex <= 2_000; logIndex++) {
            new AuditedChange("takeover", logIndex, "operator", "request", "", null).addToQueue(logIndex, queue);
        }

        assertThat(queue.headMap(2_000L).values())
                .hasSize(511)
                .allMatch(change -> change.action().equals("takeover"));
        assertThat(queue.get(2_000L))
                .extracting(AuditedChange::action, AuditedChange::timeMillis)
                .containsExactly("audit_overflow", 512L);
        assertThat(queue.get(2_000L).detail()).contains("1488 ms");
    }
}
