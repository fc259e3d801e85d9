package dev.custody.group.io;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;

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

    /** Call it at the start of the term. A drill has no peer. */
    public void logResumption() {
        GroupState state = context.getProposed();
        PeerRecord peer = state.getCustody().peer();
        long resumedTerm = context.getResumption().resumedTerm();
        if (resumedTerm == 0
                || resumedTerm == state.getExternalClients().getResumedTerm()
                || (peer != null && peer.checkedPeerTerm() == resumedTerm)
                || Names.isDrillName(context.getGroupName())
                || !context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return;
        }
        Layout layout = state.getChain().getLayout();
        boolean hasUnmanagedServer =
                layout != null && layout.spec().servers().stream().anyMatch(server -> server.driver() == null);
        context.propose(new GroupCommand.RecordResumption(
                resumedTerm, hasUnmanagedServer && !state.getCustody().current().isStandby()));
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
