package dev.custody.group.delta;

import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.link.Precedence;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs one transfer of a group at a time, whether its target is the standby's disks, a peer branch or a backup's copy. */
final class TransferSlot {
    private final TransferScheduler transfers;
    private final PeerChannel channel;
    private @Nullable DeltaTransfer transfer;
    private SendWindow.@Nullable Rate previousRate;

    TransferSlot(TransferScheduler transfers, PeerChannel channel) {
        this.transfers = transfers;
        this.channel = channel;
    }

    @Nullable
    DeltaTransfer findTransfer() {
        return transfer;
    }

    /** See {@link TransferScheduler#startTransfer}. */
    DeltaTransfer startTransfer(
            DeltaTransfer.Plan plan,
            long startAddress,
            Precedence precedence,
            Layers layers,
            Predicate<CorruptDataException> onCorruption) {
        closeTransfer();
        transfer = transfers.startTransfer(plan, startAddress, precedence, layers, onCorruption);
        transfers.getFlowScheduler().addPeerNodes(transfer, channel.getPeerReplicaNodes());
        if (previousRate != null) {
            transfer.getWindow().inheritRate(previousRate);
        }
        return transfer;
    }

    void advance(long nowMillis, Precedence precedence, boolean isPaused) {
        if (transfer != null) {
            transfer.setPrecedence(precedence);
            transfer.setPaused(isPaused);
            if (transfer.probeIfStalled(nowMillis)) {
                channel.verifyContact();
            }
        }
    }

    void handleFeedback(ChunkFeedback feedback) {
        if (transfer != null) {
            transfer.handleFeedback(feedback);
        }
    }

    void completeTransfer() {
        if (transfer != null) {
            transfer.complete();
            previousRate = transfer.getWindow().getRate();
            transfer = null;
        }
    }

    void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }
}
