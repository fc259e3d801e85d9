package dev.custody.nbd;

import dev.custody.nbd.MemoryBudget.Client;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** The bytes of the admitted requests that are neither answered nor overdue. Their groups may all stall at the same time. */
final class RecentAdmissions {
    /** Exceeds a primary's lease plus an admission's lifetime, so no admission from before a stall is valid afterwards. */
    static final long OVERDUE_MILLIS = 5_000;

    private record Admission(long byteCount, long startMillis) {}

    private final Map<Client, Admission> admissionsByClient = new HashMap<>();
    private final Map<UUID, Long> bytesByGroup = new HashMap<>();
    private long totalBytes;

    /** {@code client} must have no other admission here. */
    void addAdmission(Client client, long byteCount, long nowMillis) {
        admissionsByClient.put(client, new Admission(byteCount, nowMillis));
        addBytes(client, byteCount);
    }

    void removeAdmission(Client client) {
        Admission admission = admissionsByClient.remove(client);
        if (admission != null) {
            addBytes(client, -admission.byteCount());
        }
    }

    void removeOverdueAdmissions(long nowMillis) {
        Map.copyOf(admissionsByClient).forEach((client, admission) -> {
            if (nowMillis - admission.startMillis() >= OVERDUE_MILLIS) {
                removeAdmission(client);
            }
        });
    }

    long getBytesOfOtherGroups(UUID groupId) {
        return totalBytes - bytesByGroup.getOrDefault(groupId, 0L);
    }

    private void addBytes(Client client, long byteCount) {
        bytesByGroup.merge(client.getGroupId(), byteCount, MemoryBudget::sumOrRemove);
        totalBytes += byteCount;
    }
}
