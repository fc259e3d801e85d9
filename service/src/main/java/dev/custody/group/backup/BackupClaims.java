package dev.custody.group.backup;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.ReaderClaims;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Logs the {@link ReaderClaims}, which outlast a silent node, a new primary and a stalled client. */
record BackupClaims(PrimaryContext context, BackupExpiry expiry) {
    /** A renewal is logged once half of this has passed, so a claim outlasts its reader's silence by 3 to 6 hours. */
    private static final long CLAIM_MILLIS = Duration.ofHours(6).toMillis();

    /** Lets a client resume the buffered end of a finished download, or use the backup as the base of its next increment. */
    private static final long END_DELAY_MILLIS = Duration.ofMinutes(2).toMillis();

    /** Further readers of a backup use the shared claim. */
    private static final int MAX_READER_COUNT = 16;

    /** Answers once the claims are committed. */
    void changeClaims(GroupRequest.ListAllocation request, Consumer<GroupReply> respond) {
        List<String> backupIds = Stream.of(request.attachment().backupId(), request.sinceBackupId())
                .filter(Objects::nonNull)
                .toList();
        List<String> storedIds = backupIds.stream()
                .filter(backupId -> context.getProposed().findBackupOrFork(backupId) != null)
                .toList();
        for (String backupId : storedIds) {
            context.getBackupReaders().renewLease(backupId);
            if (request.endsClaim()) {
                endClaim(Names.removeForkSuffix(backupId), request.readerId(), request.delaysClaimEnd());
            } else if (context.getRegions().featureLevel() >= FeatureLevels.SECOND) {
                renewClaim(Names.removeForkSuffix(backupId), request.readerId());
            }
        }
        DiskError error = storedIds.equals(backupIds) ? null : DiskError.UNKNOWN_BACKUP;
        context.publish(() -> respond.accept(new GroupReply.Allocation(error, List.of(), request.offset())));
    }

    private void renewClaim(String backupId, long readerId) {
        Map<Long, Long> claims = getClaims(backupId);
        long claimId = claims.containsKey(readerId) || claims.size() < MAX_READER_COUNT
                ? readerId
                : ReaderClaims.SHARED_READER_ID;
        long nowMillis = expiry.readClockMillis();
        if (claims.getOrDefault(claimId, 0L) < nowMillis + CLAIM_MILLIS / 2) {
            context.propose(new GroupCommand.SetReaderClaim(backupId, claimId, nowMillis + CLAIM_MILLIS));
        }
    }

    private void endClaim(String backupId, long readerId, boolean isDelayed) {
        if (readerId != ReaderClaims.SHARED_READER_ID && getClaims(backupId).containsKey(readerId)) {
            Long endMillis = isDelayed ? expiry.readClockMillis() + END_DELAY_MILLIS : null;
            context.propose(new GroupCommand.SetReaderClaim(backupId, readerId, endMillis));
        }
    }

    private Map<Long, Long> getClaims(String backupId) {
        return context.getProposed().getBackups().getReaderClaims().getClaims(backupId);
    }
}
