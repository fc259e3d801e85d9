package dev.custody.group.command;

import dev.custody.group.peer.LagControl;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.Handover;
import dev.custody.model.HandoverStatus.Kind;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.WriteRestriction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps live migrations apart from held writes. QEMU stops a guest for the last pages, and then waits for its disk requests. */
public final class HeldMigrations {
    /** A new primary can hold writes briefly, until it has heard from the peer or the witness. */
    private static final long HOLD_TIMEOUT_MILLIS = 5_000;

    private static final String REASON =
            "the group's writes are held, so the guest would stay paused; see `custody status`";

    private final PrimaryContext context;
    private final LagControl lag;
    private @Nullable Long holdStartMillis;

    public HeldMigrations(PrimaryContext context, LagControl lag) {
        this.context = context;
        this.lag = lag;
    }

    /** Cancels the pending migrations once a hold has lasted. */
    public void advance(long nowMillis) {
        List<Handover> migrations = context.getProposed().getHandovers().listHandovers().stream()
                .filter(handover ->
                        handover.hasPhase(Phase.PENDING) && handover.status().kind() == Kind.LIVE)
                .toList();
        if (migrations.isEmpty() || findRefusal() == null) {
            holdStartMillis = null;
        } else if (holdStartMillis == null) {
            holdStartMillis = nowMillis;
        } else if (nowMillis - holdStartMillis >= HOLD_TIMEOUT_MILLIS) {
            migrations.forEach(
                    migration -> context.propose(new GroupCommand.CancelHandover(migration.serverName(), REASON)));
        }
    }

    /** Returns why no migration may begin, or null. */
    @Nullable
    String findRefusal() {
        WriteRestriction restriction = lag.computeRestriction();
        return restriction == WriteRestriction.HELD || restriction == WriteRestriction.ISOLATED ? REASON : null;
    }
}
