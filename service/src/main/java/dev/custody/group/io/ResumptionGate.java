package dev.custody.group.io;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;

/**
 * After a restart of all replicas, only the peer can tell that their disks are old media. Until it has answered, or an operator
 * has, the writes of unmanaged clients are held, and then refused.
 */
public final class ResumptionGate {
    private static final long MAX_HOLD_MILLIS = 60_000;

    private final PrimaryContext context;
    private final long startMillis;

    public ResumptionGate(PrimaryContext context) {
        this.context = context;
        startMillis = context.getLoop().getMonotonicMillis();
    }

    /** Call it at the start of the term. A standby has no writer, and logs its resumption only if it becomes active. */
    public void logResumption() {
        GroupState state = context.getProposed();
        Layout layout = state.getChain().getLayout();
        if (!state.getCustody().current().isStandby()) {
            context.logUncheckedResumption(
                    layout != null && layout.spec().servers().stream().anyMatch(server -> server.driver() == null));
        }
    }

    public boolean holdsRequest(GroupRequest<?> request) {
        Attachment attachment = switch (request) {
            case GroupRequest.Write write -> write.attachment();
            case GroupRequest.OpenWriter open -> open.attachment();
            default -> null;
        };
        return attachment != null
                && context.getProposed().getExternalClients().awaitsConfirmation(attachment.client())
                && context.getLoop().getMonotonicMillis() - startMillis < MAX_HOLD_MILLIS;
    }
}
