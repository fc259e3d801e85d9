package dev.custody.group.state;

import dev.custody.model.Stored;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The claims that keep backups from expiry and thinning while clients read them. Each ends at a time on the {@link RetentionClock}. */
public final class ReaderClaims {
    /** The claim of all readers that never end theirs. */
    public static final long SHARED_READER_ID = 0;

    @Stored("endMillisByReaderByBackupId")
    private final Map<String, Map<Long, Long>> endMillisByReaderByBackupId = new TreeMap<>();

    /** Returns the end of each claim on the backup, by reader ID. */
    public Map<Long, Long> getClaims(String backupId) {
        return endMillisByReaderByBackupId.getOrDefault(backupId, Map.of());
    }

    Set<String> listClaimedIds() {
        return endMillisByReaderByBackupId.keySet();
    }

    /** Returns {@link RetentionClock#NEVER} without any claim. */
    public long findFirstEndMillis() {
        return endMillisByReaderByBackupId.values().stream()
                .flatMap(claims -> claims.values().stream())
                .min(Long::compare)
                .orElse(RetentionClock.NEVER);
    }

    void setClaim(GroupCommand.SetReaderClaim claim) {
        endMillisByReaderByBackupId
                .computeIfAbsent(claim.backupId(), _ -> new TreeMap<>())
                .compute(claim.readerId(), (_, _) -> claim.endMillis());
        endMillisByReaderByBackupId.values().removeIf(Map::isEmpty);
    }

    void removeEndedClaims(long elapsedMillis) {
        endMillisByReaderByBackupId
                .values()
                .forEach(claims -> claims.values().removeIf(endMillis -> endMillis <= elapsedMillis));
        endMillisByReaderByBackupId.values().removeIf(Map::isEmpty);
    }

    void removeClaims(String backupId) {
        endMillisByReaderByBackupId.remove(backupId);
    }
}
