package dev.custody.group.peer;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.WitnessTerms;
import dev.custody.group.delta.DeltaReceiver;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.BranchReport;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.CopyOffer;
import dev.custody.mirror.CopyProgress;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.SnapshotChain.Staging;
import dev.custody.model.Backup;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryTimeline;
import dev.custody.storage.Layers;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Describes a group's committed state to the peer region. */
record LocalReport(PrimaryContext context, GroupMirror mirror, ServerControl servers) {

    /** The part of the report whose change the peer is told of at once. */
    record Announcement(
            CustodyRecord custody,
            long epochFloor,
            WitnessTerms witnessTerms,
            long checkedSettingsVersion,
            boolean isProtected,
            boolean isTakeoverPending,
            boolean lacksAutoTakeover,
            boolean hasSpace,
            boolean acceptsFreeingDelta,
            boolean hasFollower,
            List<String> stalledNodes,
            @Nullable UUID standbySnapshotId,
            @Nullable Integer resyncPriority,
            boolean canBranchGrow,
            boolean hasBranchSnapshot,
            @Nullable UUID offeredCopyId,
            @Nullable Backup offeredLabel,
            CopyProgress.@Nullable State incomingCopyState,
            List<UUID> formerBranchIds,
            RecoveryTimeline.@Nullable Startup startup) {}

    Announcement buildAnnouncement() {
        GroupState state = context.getCommitted();
        PeerRecord peer = state.getCustody().peer();
        CopyOffer offer = mirror.getCopyQueue().buildOffer();
        CopyProgress progress = mirror.getReceiver().describeCopyProgress();
        RecoveryTimeline timeline = state.findActiveTimeline();
        return new Announcement(
                state.getCustody().current(),
                state.getCustody().epochFloor(),
                state.getWitnessTerms(),
                peer == null ? 0 : peer.witnessTerms().settingsVersion(),
                mirror.describeProtection() == Protection.PROTECTED,
                isTakeoverPending(),
                lacksAutoTakeover(),
                mirror.getReceiver().hasSpace(),
                mirror.getReceiver().computeMaxFreeingDeltaBytes() > 0,
                !context.getLog().listSuccessorNodes().isEmpty(),
                mirror.getChannel().listStalledReplicas(),
                // The answer tells a standby how old each snapshot is, without comparing the regions' clocks.
                state.getCustody().current().isStandby()
                        ? state.getChain().getNewest().snapshot().id()
                        : null,
                findResyncPriority(),
                mirror.getReceiver().canBranchGrow(state),
                state.getBranch().findSnapshot() != null,
                offer == null ? null : offer.copyId(),
                offer == null ? null : offer.label(),
                progress == null ? null : progress.state(),
                state.getBranch().listFormerBranchIds(),
                timeline == null ? null : timeline.startup());
    }

    PeerReport buildReport() {
        return buildReport(false);
    }

    /** The list of hosts grows with the region, so only the answer to a command has it, and the latest timeline. */
    PeerReport buildReport(boolean includesHosts) {
        GroupState state = context.getCommitted();
        DeltaReceiver receiver = mirror.getReceiver();
        SnapshotChain destination = state.findDeltaDestination();
        Staging staging = destination == null ? null : destination.getStaging();
        Retained mirrored = state.getMirroredSnapshot();
        return new PeerReport(
                context.buildPeerRecord(),
                mirror.describeProtection(),
                staging == null ? null : staging.delta().targetId(),
                staging == null ? 0 : staging.endAddress(),
                staging == null ? 0 : countStagedBytes(state, staging),
                findResyncPriority(),
                receiver.hasSpace(),
                mirror.measureMaxAgeMillis(),
                mirror.getSender().estimateDataBytes(mirrored.layerId()),
                mirror.getSender().estimateDataBytes(Layers.EMPTY),
                servers.listServersNotRunning(),
                includesHosts && state.getCustody().current().isStandby() ? servers.describeHosts() : null,
                new BranchReport(
                        receiver.canBranchGrow(state),
                        state.getCopies().listSealedSnapshotIds(),
                        mirror.getCopyQueue().buildOffer(),
                        receiver.describeCopyProgress(),
                        state.getBranch().listFormerBranchIds()),
                context.getLog().listEntryNodes(),
                mirror.getSender().describeBacklog(SuspensionControl.computeMaxEndAgeMillis(state)),
                mirror.getChannel().listStalledReplicas(),
                mirror.getPeerClients().reportClients(),
                receiver.computeMaxFreeingDeltaBytes(),
                new StateLimits(context).findHighUsage(),
                isTakeoverPending(),
                includesHosts ? state.getTimelines().findLatest() : null,
                state.getCustody().current().isStandby() && state.getPoints().lacksNewestAncestor(),
                mirror.getPeerClients().reportClientHosts(),
                mirror.getPeerClients().listStaleClientHosts(),
                mirror.getPeerClients().listRecentHosts(),
                mirror.getPeerClients().listDiskWriters(),
                includesHosts
                        ? state.getRequests()
                                .findAbortedFailover(context.getLoop().getWallClockMillis())
                        : null,
                includesHosts ? context.getLoop().getWallClockMillis() : null,
                includesHosts ? measureCustodyAgeMillis(state) : null,
                lacksAutoTakeover(),
                state.getTakeoverDamping().lastEpoch(),
                state.getTakeoverDamping().remainingMillis());
    }

    /** If the history has dropped the activation, the oldest later event understates the age, which can only refuse a stand-down. */
    private @Nullable Long measureCustodyAgeMillis(GroupState state) {
        return state.listHistory().stream()
                .filter(event -> event.epoch() == state.getCustody().current().epoch())
                .findFirst()
                .map(event -> context.getLoop().getWallClockMillis() - event.timeMillis())
                .orElse(null);
    }

    private boolean lacksAutoTakeover() {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        return state.getCustody().current().isActive()
                && layout != null
                && layout.spec().autoTakeoverMillis() == null;
    }

    private boolean isTakeoverPending() {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        Long periodMillis = layout == null ? null : layout.spec().autoTakeoverMillis();
        return state.isTakeoverArmed()
                && periodMillis != null
                && mirror.measureSilenceMillis(context.getLoop().getMonotonicMillis()) >= periodMillis / 2;
    }

    private long countStagedBytes(GroupState state, Staging staging) {
        if (!state.getCustody().current().isStandby()) {
            return state.getBranch().getStagedBytes();
        }
        if (state.getCustody().atFork()) {
            return state.getResync().getReceivedBytes();
        }
        return mirror.getReceiver().hasSpace()
                ? 0
                : ChangeSize.estimateChanges(
                                context.getLayers(),
                                state.getChain().getNewest().layerId(),
                                staging.layerId())
                        .dataBytes();
    }

    private @Nullable Integer findResyncPriority() {
        GroupState state = context.getCommitted();
        return state.getCustody().current().isStandby() ? state.getResync().findPriority() : null;
    }
}
