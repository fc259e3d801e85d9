package dev.custody.group.peer;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.custody.WitnessTerms;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.MirrorMessage.LeaseGrant;
import dev.custody.mirror.MirrorMessage.LeaseRequest;
import dev.custody.mirror.PeerChannel;
import dev.custody.transport.Network;
import dev.custody.witness.Leases;
import dev.custody.witness.RegionWitness;
import org.jspecify.annotations.Nullable;

/** A standby's side of the {@link WriteLease}: it logs its terms, grants leases, and decides whether both sources have ended. */
public final class StandbyLease {
    /** A peer behind a one-way link still asks for leases, and must not prevent a takeover with them. */
    private static final long MAX_CONTACT_AGE_MILLIS = 5_000;

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final Network link;

    /** The arrival of the last request that was granted. */
    private @Nullable Long grantMillis;

    private boolean isConfirmingTerm;

    StandbyLease(PrimaryContext context, PeerChannel channel, Network link) {
        this.context = context;
        this.channel = channel;
        this.link = link;
        if (getTerms().settingsVersion() != 0) {
            // An earlier primary may have granted one.
            grantMillis = context.getLoop().getMonotonicMillis();
        }
    }

    /** Returns whether the peer can hold no lease, now or later. It asks the witness for a revocation if it needs one. */
    public boolean confirmLeasesEnded(long nowMillis) {
        WitnessTerms terms = getTerms();
        RegionWitness settings = context.getWitness().getSettings();
        PeerRecord peer = context.getProposed().getCustody().peer();
        if (peer == null
                || terms.settingsVersion() != settings.getSettingsVersion()
                || terms.settingsVersion() != peer.checkedSettingsVersion()) {
            return false;
        }
        boolean isRevoked = settings.address() == null
                || context.getWitness().confirmRevocation(terms.settingsVersion(), terms.waivedRevocation(), nowMillis);
        return isRevoked && (grantMillis == null || nowMillis - grantMillis >= Leases.GRANTOR_MILLIS);
    }

    /**
     * While the peer answers, the group adopts the region's settings and waives every revocation. A region that holds custody
     * does so for a planned failover's target, but only once its peer is standby: until then, the peer may be holding its writes.
     */
    void advance() {
        RegionCustody custody = context.getProposed().getCustody();
        if (channel.findReachablePeer() == null || !(custody.current().isStandby() || custody.isFollowedByPeer())) {
            return;
        }
        RegionWitness settings = context.getWitness().getSettings();
        var terms = new WitnessTerms(
                settings.getSettingsVersion(),
                settings.record().getRevocation(context.getRegions().peerRegion()));
        if (terms.isLaterThan(getTerms())) {
            context.propose(new GroupCommand.SetWitnessTerms(terms));
        }
    }

    void handleRequest(String peerNode, LeaseRequest request) {
        var _ = channel.confirmContact(MAX_CONTACT_AGE_MILLIS);
        if (!mayGrantLease() || isConfirmingTerm) {
            return;
        }
        grantMillis = context.getLoop().getMonotonicMillis();
        isConfirmingTerm = true;
        context.getLog().confirmTerm(() -> {
            isConfirmingTerm = false;
            link.send(peerNode, new LeaseGrant(request));
        });
    }

    private boolean mayGrantLease() {
        RegionCustody custody = context.getProposed().getCustody();
        return channel.findReachablePeer() != null && (custody.current().isStandby() || isOperatorsTakeover(custody));
    }

    /** The peer keeps its lease at the witness through such a takeover, unless it was revoked. */
    private boolean isOperatorsTakeover(RegionCustody custody) {
        return custody.current().isActive()
                && isFirstEpochByOperator(custody)
                && context.getWitness()
                                .getSettings()
                                .record()
                                .getRevocation(context.getRegions().peerRegion())
                        <= getTerms().waivedRevocation();
    }

    /** Only a standby takes over automatically, so no later epoch is automatic. False if the history has dropped the first. */
    private boolean isFirstEpochByOperator(RegionCustody custody) {
        if (custody.heldEpochs().size() <= 1) {
            return custody.heldEpochs().size() == 1 && !custody.current().isAutomaticTakeover();
        }
        long firstEpoch = custody.heldEpochs().getFirst();
        return context.getProposed().listHistory().stream()
                .filter(event -> event.epoch() == firstEpoch)
                .findFirst()
                .filter(event ->
                        event.action().equals("takeover") || event.action().equals("create"))
                .filter(event -> !event.requestId().startsWith(CustodyRecord.AUTOMATIC_REQUEST_ID_PREFIX))
                .isPresent();
    }

    private WitnessTerms getTerms() {
        return context.getProposed().getWitnessTerms();
    }
}
