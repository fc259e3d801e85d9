package dev.custody.simulator;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.GroupSpec;
import dev.custody.simulation.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Records one client's attachments and the lag claims that it receives, for {@link ContentOracle}. */
final class SessionRecorder implements ClientChecks {
    /** One attachment: it read {@code found}, and left {@code acknowledged} or one of the {@code unanswered} writes. */
    record Session(long epoch, GroupSpec spec, Version found, Version acknowledged, List<Version> unanswered) {
        boolean hasWritten(Version version) {
            return unanswered.contains(version) || (acknowledged.includes(version) && !found.includes(version));
        }
    }

    /** Both regions held {@code version} at {@code timeMillis}, under the custody of {@code epoch}. */
    record Claim(long epoch, long timeMillis, Version version, String evidence) {}

    private final Scheduler scheduler;
    private final List<Session> sessions = new ArrayList<>();
    private final List<Claim> claims = new ArrayList<>();
    private final List<Claim> branchClaims = new ArrayList<>();

    SessionRecorder(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public Consumer<Version> beginAttach(Detail detail, Version acknowledged, List<Version> unanswered) {
        return found -> {
            endSession(acknowledged, unanswered);
            sessions.add(new Session(detail.status().epoch(), detail.spec(), found, found, List.of()));
        };
    }

    /** A restored version is old although it is not mirrored, so a lag above 0 vouches only for the session's writes. */
    @Override
    public void recordMirrored(Status status, Version version, String evidence) {
        boolean isCovered =
                status.lagSeconds() == 0 || !sessions.getLast().found().includes(version);
        if (isCovered
                && status.epoch() == sessions.getLast().epoch()
                && !status.splitBrainRisk()
                && !status.deleted()) {
            claims.add(new Claim(status.epoch(), scheduler.getTimeMillis(), version, evidence));
        }
    }

    @Override
    public void recordBranchClaim(Status status, Version version) {
        Session session = sessions.getLast();
        if (status.epoch() == session.epoch() && !session.found().includes(version) && !status.deleted()) {
            branchClaims.add(new Claim(
                    status.epoch(),
                    scheduler.getTimeMillis(),
                    version,
                    status.peerBranch().toString()));
        }
    }

    List<Claim> listBranchClaims() {
        return branchClaims;
    }

    List<Session> listSessions(DiskClient client) {
        endSession(client.getAcknowledged(), client.listUnanswered());
        return sessions;
    }

    List<Claim> listClaims() {
        return claims;
    }

    private void endSession(Version acknowledged, List<Version> unanswered) {
        if (!sessions.isEmpty()) {
            Session last = sessions.removeLast();
            sessions.add(new Session(last.epoch(), last.spec(), last.found(), acknowledged, unanswered));
        }
    }
}
