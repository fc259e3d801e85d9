package dev.custody.group.backup;

import dev.custody.group.peer.GroupMirror;
import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import java.util.function.Consumer;
import java.util.function.Function;

/** The parts of a primary that take recovery points, and decide how long its backups stay. It routes the peer's questions and time to them. */
public final class GroupBackups {
    private final GroupMirror mirror;
    private final BackupHolds holds;
    private final BackupDeletions deletions;
    private final DeletionNotices notices;
    private final BackupExpiry expiry;
    private final BackupClaims claims;
    private final PointCreation creation;
    private final PointCopies copies;
    private final PointThinning thinning;
    private final PointDescriber describer;

    public GroupBackups(PrimaryContext context, GroupMirror mirror, ServerControl servers, LagControl lag) {
        this.mirror = mirror;
        holds = new BackupHolds(context, mirror);
        deletions = new BackupDeletions(context, mirror);
        notices = new DeletionNotices(context, mirror);
        expiry = new BackupExpiry(context, mirror);
        claims = new BackupClaims(context, expiry);
        creation = new PointCreation(context, mirror, servers, lag);
        copies = new PointCopies(context, mirror);
        thinning = new PointThinning(context, mirror, expiry);
        describer = new PointDescriber(context, expiry, creation);
    }

    public PointCreation getCreation() {
        return creation;
    }

    public PointDescriber getDescriber() {
        return describer;
    }

    public BackupHolds getHolds() {
        return holds;
    }

    public BackupDeletions getDeletions() {
        return deletions;
    }

    public void changeClaims(GroupRequest.ListAllocation request, Consumer<GroupReply> respond) {
        claims.changeClaims(request, respond);
    }

    /** The reply describes the proposed state. */
    public BackupReply answerQuestion(
            BackupQuestion<?> question, Function<BackupQuestion.CopyForRestore, BackupReply> runCopy) {
        return switch (question) {
            case BackupQuestion.CopyForRestore copy -> runCopy.apply(copy);
            case BackupQuestion.AdoptPoint adoption -> mirror.getReceiver().adoptPoint(adoption);
            case BackupQuestion.MergeHolds merge -> holds.mergeRecords(merge);
            case BackupQuestion.VoteOnDeletion vote -> deletions.voteOnDeletion(vote);
            case BackupQuestion.CompleteDeletions completion -> deletions.completeDeletions(completion);
            case BackupQuestion.DescribeCopy(String backupId) -> deletions.describeCopy(backupId);
            case BackupQuestion.ListConnectedHosts _ ->
                throw new IllegalArgumentException("question=%s needs an asynchronous answer".formatted(question));
        };
    }

    public void advance(long nowMillis) {
        holds.advance();
        deletions.removeExpiredVotes(nowMillis);
        notices.sendDueNotices();
        creation.advance();
        expiry.advance();
        thinning.advance();
        copies.queueNextCopy();
    }
}
