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
    private static final long FIRST_CONTACT_MILLIS = 5_000;

    private static final String REASON =
            "the group's writes are held or about to be, so the guest would stay paused; see `custody status`";

    private final PrimaryContext context;
    private final LagControl lag;
    private final long startMillis;

    public HeldMigrations(PrimaryContext context, LagControl lag) {
        this.context = context;
        this.lag = lag;
        startMillis = context.getLoop().getMonotonicMillis();
    }

    /** Cancels the pending migrations before a hold. A guest whose writes wait changes no memory, and so soon reaches the last pages. */
    public void advance(long nowMillis) {
        List<Handover> migrations = context.getProposed().getHandovers().listHandovers().stream()
                .filter(handover ->
                        handover.hasPhase(Phase.PENDING) && handover.status().kind() == Kind.LIVE)
                .toList();
        if (!migrations.isEmpty() && isPastFirstContact(nowMillis) && findRefusal() != null) {
            migrations.forEach(
                    migration -> context.propose(new GroupCommand.CancelHandover(migration.serverName(), REASON)));
        }
    }

    /** Returns why no migration may begin, or null. */
    @Nullable
    String findRefusal() {
        WriteRestriction restriction = lag.computeRestriction();
        return restriction == WriteRestriction.HELD
                        || restriction == WriteRestriction.ISOLATED
                        || (isPastFirstContact(context.getLoop().getMonotonicMillis())
                                && (lag.isHoldImminent() || lag.isIsolationImminent()))
                ? REASON
                : null;
    }

    private boolean isPastFirstContact(long nowMillis) {
        return nowMillis - startMillis >= FIRST_CONTACT_MILLIS;
    }
}
