package dev.custody.group.peer;

import dev.custody.custody.CustodyRecord;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.delta.CopyQueue;
import dev.custody.group.delta.DeltaReceiver;
import dev.custody.group.delta.DeltaSender;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A primary's dealings with the peer region: exchanges custody records, routes deltas, and judges protection. */
public final class GroupMirror {
    /** Long enough for connections to be established just after the link heals or this process starts. */
    public static final Duration PEER_CHECK_TIMEOUT = Duration.ofSeconds(4);

    /** Above the longest round trip, and the time in which {@link Network#hasRecentHeartbeat} notices a failure. */
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(2_500);

    private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(PeerContact.MAX_FAILOVER_MILLIS);

    /** Covers a resent query, and is shorter than the API's timeout for a status. */
    private static final long MAX_STATUS_DELAY_MILLIS = 1_500;

    private record DelayedStatus(long deadlineMillis, Runnable task) {}

    private final PrimaryContext context;
    private final PrimaryTicker ticker;
    private final LocalReport localReport;
    private final WriteTimes writeTimes;
    private final PeerChannel channel;
    private final PeerQuestionQueue questions;
    private final DeltaSender sender;
    private final QueryResponder responder;
    private final DeltaReceiver receiver;
    private final CopyQueue copyQueue;
    private final BranchLifecycle branch;
    private final PeerContact contact;
    private final LinkHandover linkHandover;
    private final ForkCheck forkCheck;
    private final PeerClients peerClients;
    private final StandbyCompleteness completeness;
    private final TakeoverLoss takeoverLoss;
    private final StandbyLease standbyLease;
    private final WriteLease writeLease;
    private final long startMillis;
    private final boolean isDrill;
    private final Queue<DelayedStatus> delayedStatuses = new ArrayDeque<>();
    private @Nullable PeerReport peerReport;

    /** The last report that came in an answer. A primary without a quorum sends reports only in queries. */
    private @Nullable PeerReport answeredReport;

    private LocalReport.@Nullable Announcement announcement;

    private boolean hasLoggedWriteAges;

    /** The monotonic time of this primary's last acknowledgement of a write. */
    private @Nullable Long newestWriteMillis;

    public GroupMirror(
            PrimaryContext context,
            WriteTimes writeTimes,
            ServerControl servers,
            TransferScheduler transfers,
            ScanQueue scans,
            PrimaryTicker ticker,
            PathMonitor paths,
            OutageMonitor outages,
            BranchBudget budget,
            AttachmentQueries attachments) {
        this.context = context;
        this.ticker = ticker;
        this.peerClients = new PeerClients(
                context,
                attachments,
                this::measureStandbyAgeMillis,
                () -> getChannel().exchangeReports());
        this.localReport = new LocalReport(context, this, servers);
        this.writeTimes = writeTimes;
        Network link = transfers.getLink();
        this.channel = new PeerChannel(
                context.getGroupId(),
                context.getGroupName(),
                context.getLoop(),
                link,
                paths::confirmRoundTrip,
                localReport::buildReport,
                this::getPeerProgress);
        this.sender = new DeltaSender(context, channel, this::measureAgeMillis, transfers, budget);
        this.responder = new QueryResponder(context, link, sender, localReport, peerClients);
        this.receiver = new DeltaReceiver(context, channel, transfers, scans);
        this.copyQueue = new CopyQueue(context, channel, transfers, budget);
        this.branch = new BranchLifecycle(context, channel, budget);
        this.startMillis = context.getLoop().getMonotonicMillis();
        this.isDrill = Names.isDrillName(context.getGroupName());
        this.contact = new PeerContact(context, channel, outages);
        this.questions = new PeerQuestionQueue(channel);
        this.linkHandover = new LinkHandover(context, channel, contact, link, paths);
        this.forkCheck = new ForkCheck(context, channel);
        this.completeness = new StandbyCompleteness(context);
        this.takeoverLoss = new TakeoverLoss(context, channel, completeness);
        this.standbyLease = new StandbyLease(context, channel, link);
        this.writeLease = new WriteLease(context, channel, link);
    }

    /** See {@link PrimaryTicker#computeResumeMillis}. */
    public long computeResumeMillis(long nowMillis) {
        return ticker.computeResumeMillis(nowMillis);
    }

    public void handleMessage(
            String peerNode, MirrorMessage message, Function<BackupQuestion<?>, BackupReply> answerQuestion) {
        switch (message) {
            case CustodyQuery query -> {
                observeQuery(peerNode, query.report());
                if (query.confirmTerm() && query.question() == null) {
                    branch.handleFreshQuery();
                }
                responder.answerQuery(peerNode, query, answerQuestion);
            }
            case CustodyAnswer answer -> handleAnswer(peerNode, answer);
            case MirrorMessage.QueryReceipt _ -> channel.recordQueryReceipt();
            case MirrorMessage.LeaseRequest request -> standbyLease.handleRequest(peerNode, request);
            case MirrorMessage.LeaseGrant grant -> writeLease.handleGrant(grant);
            case DeltaChunk chunk -> receiver.handleChunk(peerNode, chunk);
            case ChunkFeedback feedback -> {
                sender.handleFeedback(feedback);
                copyQueue.handleFeedback(feedback);
            }
        }
    }

    public StandbyLease getStandbyLease() {
        return standbyLease;
    }

    public TakeoverLoss getTakeoverLoss() {
        return takeoverLoss;
    }

    WriteLease getWriteLease() {
        return writeLease;
    }

    PeerClients getPeerClients() {
        return peerClients;
    }

    /** Returns {@link PeerReport#staleClientHosts}. */
    public List<String> listStaleClientHosts() {
        return peerClients.listStaleClientHosts();
    }

    public LinkHandover getLinkHandover() {
        return linkHandover;
    }

    /** Returns the peer's last report, from a query or an answer. */
    public @Nullable PeerReport findPeerReport() {
        return peerReport;
    }

    /** Returns the peer's last answer, or null while it does not answer. */
    public @Nullable PeerReport findAnsweredReport() {
        return isPeerReachable() ? answeredReport : null;
    }

    public CopyQueue getCopyQueue() {
        return copyQueue;
    }

    public DeltaSender getSender() {
        return sender;
    }

    public DeltaReceiver getReceiver() {
        return receiver;
    }

    /** Returns an upper bound on what the peer would have to send to this region, by its last report if there is one. */
    public long getPeerUnmirroredBytes(boolean isFullCopy, long defaultBytes) {
        if (peerReport == null) {
            return defaultBytes;
        }
        return isFullCopy ? peerReport.storedBytes() : peerReport.unmirroredBytes();
    }

    /** Returns the backlog in the peer's last report. */
    public @Nullable DeltaBacklog findPeerBacklog() {
        return peerReport == null ? null : peerReport.backlog();
    }

    public PeerChannel getChannel() {
        return channel;
    }

    public boolean canSendDeltas() {
        return sender.canMirror(peerReport);
    }

    void recordAcknowledgement() {
        newestWriteMillis = context.getLoop().getMonotonicMillis();
    }

    PeerContact getContact() {
        return contact;
    }

    /** Returns for how long this primary has run without contact. */
    public long measureSilenceMillis(long nowMillis) {
        return isPeerReachable()
                ? 0
                : Math.min(contact.measureSilenceMillis(nowMillis), nowMillis - ticker.computeResumeMillis(nowMillis));
    }

    /** Returns whether neither this primary nor any in-sync replica has reached the peer for {@code durationMillis}. */
    public boolean hasSilenceLasted(long nowMillis, long durationMillis) {
        return measureSilenceMillis(nowMillis) >= durationMillis && contact.isSilenceConfirmed(durationMillis);
    }

    /** Delays {@code task} briefly while the peer's record is on its way, so that a status is rarely {@code unknown}. */
    public void runAfterPeerRecord(Runnable task) {
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (isPeerRecordExpected(nowMillis)) {
            delayedStatuses.add(new DelayedStatus(nowMillis + MAX_STATUS_DELAY_MILLIS, task));
        } else {
            task.run();
        }
    }

    public void advance(long nowMillis) {
        completeness.advance(isPeerReachable());
        receiver.advance(nowMillis);
        LocalReport.Announcement current = localReport.buildAnnouncement();
        if (!current.equals(announcement)) {
            announcement = current;
            channel.exchangeReports();
        }
        if (peerClients.takeReportRequest()) {
            channel.exchangeReports();
        }
        channel.advanceTime(nowMillis);
        contact.advance(nowMillis);
        while (!delayedStatuses.isEmpty()
                && (nowMillis >= delayedStatuses.element().deadlineMillis() || !isPeerRecordExpected(nowMillis))) {
            delayedStatuses.remove().task().run();
        }
        linkHandover.advance(nowMillis);
        forkCheck.advance();
        standbyLease.advance();
        takeoverLoss.advance();
        if (!hasLoggedWriteAges) {
            logWriteAges();
        }
        sender.advance(nowMillis, peerReport);
        copyQueue.advance(nowMillis, peerReport);
        branch.advance(peerReport);
    }

    /** Returns whether the peer is reachable, and waits for no answer, space, branch or backup from this side. */
    public boolean isIdle() {
        return isPeerReachable()
                && !channel.hasPendingQueries()
                && !takeoverLoss.needsFrequentAdvance()
                && announcement != null
                && announcement.hasSpace()
                && context.getProposed().getBranch().getFork() == null
                && context.getProposed().getCopies().getIncoming() == null
                && context.getProposed().getCopies().listOutgoing().isEmpty();
    }

    public void stop() {
        contact.endPoll();
        sender.closeTransfer();
        copyQueue.closeTransfer();
        receiver.stop();
    }

    /** Calls back with null if the peer does not answer within {@link #PEER_CHECK_TIMEOUT}. */
    public <R extends BackupReply> void askPeer(BackupQuestion<R> question, Consumer<@Nullable R> callback) {
        linkHandover.runUnlessHandedOver(() -> questions.askPeer(question, callback));
    }

    public void readFreshReport(Duration timeout, Consumer<@Nullable PeerReport> callback) {
        linkHandover.runUnlessHandedOver(() -> channel.readFreshReport(timeout, callback));
    }

    /**
     * Like {@link #readFreshReport}, but while the link may be up, it also waits through a failover, a slow node or a node
     * without a link, in either region. The peer counts its data since {@code countedForkId}, unless that is null.
     */
    public void awaitFreshReport(@Nullable UUID countedForkId, Consumer<@Nullable PeerReport> callback) {
        linkHandover.runUnlessHandedOver(() -> channel.readFreshReport(
                () -> mayLinkBeUp() ? FAILOVER_TIMEOUT : PEER_CHECK_TIMEOUT, countedForkId, callback));
    }

    /**
     * Calls back with any answer that the peer gives from now on, or with null. It waits through a failover only if one of the
     * peer's replicas is silent or a node there confirms the query's arrival, because a takeover must be quick.
     */
    public void probePeer(Consumer<@Nullable PeerReport> callback) {
        linkHandover.runUnlessHandedOver(() -> {
            long probeMillis = context.getLoop().getMonotonicMillis();
            // A peer whose commits are slow answers only routine queries.
            channel.verifyContact();
            channel.readFreshReport(
                    () -> channel.isPeerDelayedSince(probeMillis) && mayLinkBeUp() ? FAILOVER_TIMEOUT : PROBE_TIMEOUT,
                    null,
                    report -> callback.accept(
                            report == null && channel.hasContactAfter(probeMillis) ? findAnsweredReport() : report));
        });
    }

    public boolean isPeerReachable() {
        return channel.findReachablePeer() != null;
    }

    /** Returns whether any node of the peer region is reachable, whatever the state of this group there. */
    public boolean isLinkUp() {
        return context.isLinkUp();
    }

    /**
     * Like {@link #isLinkUp}, but also true while a process that has just started or resumed awaits its first heartbeats,
     * or a follower may have a link.
     */
    public boolean mayLinkBeUp() {
        long nowMillis = context.getLoop().getMonotonicMillis();
        return nowMillis - ticker.computeResumeMillis(nowMillis) < PEER_CHECK_TIMEOUT.toMillis()
                || isLinkUp()
                || linkHandover.isHandoverExpected();
    }

    /**
     * Returns whether the group has resumed from its disks, and the peer may be about to tell whether those are old media.
     * In a region that is cut off, only unmanaged writers wait longer.
     */
    public boolean awaitsRollbackCheck() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        long resumedTerm = context.getResumption().resumedTerm();
        if (isDrill || resumedTerm == 0 || (peer != null && peer.checkedPeerTerm() == resumedTerm)) {
            return false;
        }
        Duration timeout = channel.mayReachPeerQuorum() ? FAILOVER_TIMEOUT : PEER_CHECK_TIMEOUT;
        return context.getLoop().getMonotonicMillis() - startMillis < timeout.toMillis() && mayLinkBeUp();
    }

    /** Runs {@code task} once the peer is reachable, or has failed to answer a query. */
    public void runAfterContactAttempt(Runnable task) {
        if (isPeerReachable()) {
            task.run();
        } else {
            readFreshReport(PEER_CHECK_TIMEOUT, _ -> task.run());
        }
    }

    /** See {@link StandbyCompleteness#findSnapshotAgeMillis}. */
    public @Nullable Long findSnapshotAgeMillis(boolean isPeerAnswering) {
        return completeness.findSnapshotAgeMillis(isPeerAnswering);
    }

    /** See {@link StandbyCompleteness#describeCompleteness}. */
    public String describeCompleteness() {
        return completeness.describeCompleteness();
    }

    /** From the oldest acknowledged write that the standby lacks to the newest one; 0 only if it lacks none. */
    public @Nullable Double computeLagSeconds() {
        // An earlier primary's acknowledgements ended before this one's start, and at the RPO if it held writes.
        return toSecondsIfKnown(
                newestWriteMillis != null
                        ? writeTimes.measureFromOldestWrite(newestWriteMillis)
                        : Math.min(
                                writeTimes.measureFromOldestWrite(startMillis), writeTimes.computeMaxHeldLagMillis()));
    }

    /** From the oldest acknowledged write that the standby lacks to now; 0 only if it lacks none. */
    public @Nullable Double computeAgeSeconds() {
        return toSecondsIfKnown(measureAgeMillis());
    }

    /** A mirror that is blocked stays within its objective for a while, but could not deliver a final snapshot. */
    public Protection computeDeliveryState() {
        if (sender.isBlockedByDamage()) {
            return Protection.SOURCE_DAMAGED;
        }
        PeerContact.State silentState = isLinkUp() ? PeerContact.State.SILENT : PeerContact.State.NO_LINK;
        Protection protection = assessCondition(
                        isPeerReachable() ? contact.classifyContact() : silentState, false, false)
                .protection();
        return protection == Protection.PROTECTED && !canSendDeltas() ? Protection.STANDBY_FULL : protection;
    }

    public Protection computeProtection() {
        return assessProtection(false).protection();
    }

    /** The RPO is held while a disk is copied, but a takeover would lack that disk until its completion is mirrored. */
    public Protection describeProtection() {
        Protection protection = computeProtection();
        boolean hasIncompleteDisk = context.getCommitted().getChain().listLayouts().stream()
                .anyMatch(layout -> layout.incompleteDisks() != null);
        return protection == Protection.PROTECTED && hasIncompleteDisk ? Protection.SEEDING : protection;
    }

    /** A standby that is about to take over by itself does not count as answering. */
    ProtectionRules.Assessment assessProtection(boolean isPacing) {
        PeerContact.State contactState = contact.classifyContact();
        if (contactState != PeerContact.State.RECORD_UNCOMMITTED
                && peerReport != null
                && peerReport.isTakeoverPending()) {
            contactState = PeerContact.State.SILENT;
        }
        boolean isSuspended = context.getCommitted().getSuspension().findReason() != null
                || context.getProposed().getSuspension().findReason() != null;
        return assessCondition(contactState, isSuspended, isPacing);
    }

    private ProtectionRules.Assessment assessCondition(
            PeerContact.State contactState, boolean isSuspended, boolean isPacing) {
        GroupState state = context.getCommitted();
        return ProtectionRules.assessCondition(new ProtectionRules.Condition(
                MirrorPhase.classifyState(state, isDrill),
                contactState,
                isBounded(),
                isSuspended,
                measureStandbyAgeMillis(),
                state.getRpoMillis(),
                isStandbyFull(),
                sender.isBlockedByDamage(),
                isPacing,
                writeLease.isIsolated()));
    }

    /** A drill inherits its policy, and has no standby. */
    boolean isDrill() {
        return isDrill;
    }

    boolean isBounded() {
        return !isDrill && context.getCommitted().holdsObjective();
    }

    boolean isStandbyFull() {
        return peerReport != null && !peerReport.hasSpace();
    }

    /** {@code divergedBytes} is the data written here since the fork. */
    public @Nullable PeerBranchStatus describeBranches(long divergedBytes) {
        return new BranchDescriber(context, writeTimes)
                .describeBranches(divergedBytes, sender.countStagedBranchBytes(peerReport), isPeerReachable());
    }

    public GroupReply.@Nullable PeerStatus describePeer() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        if (peer == null) {
            return null;
        }
        CustodyRecord custody = peer.custody();
        PeerContact.State contactState = contact.classifyContact();
        boolean isAnswering = contactState == PeerContact.State.ANSWERING;
        boolean isRecordAwaited = switch (contactState) {
            case RECORD_UNCOMMITTED, CONNECTING, SILENT -> true;
            case ANSWERING, FAILING_OVER, NO_LINK -> false;
        };
        Protection protection = peerReport != null && isAnswering ? peerReport.protection() : Protection.UNKNOWN;
        return new GroupReply.PeerStatus(
                isAnswering,
                custody.state(),
                custody.epoch(),
                custody.takeoverId(),
                protection,
                isRecordAwaited,
                context.getCommitted().needsWriteLease(),
                takeoverLoss.findExcessiveLossSeconds(),
                peer.atFork() || context.getCommitted().getCustody().isResyncing());
    }

    /**
     * Returns null if the time is unknown. A standby does not know it, and write times are not kept from before the oldest
     * retained snapshot. Until the peer follows this region's custody, there is no standby of which 0 could be true.
     */
    private @Nullable Double toSecondsIfKnown(long millis) {
        GroupState state = context.getCommitted();
        RegionCustody custody = state.getCustody();
        boolean isKnown = !custody.current().isStandby()
                && isAgeKnown()
                && state.findLikelyFork() != null
                && (millis > 0 || !custody.splitBrainRisk());
        return isKnown ? millis / 1000.0 : null;
    }

    /** After a restart of all replicas, no monotonic clock has measured the age of the writes from before it. */
    boolean isAgeKnown() {
        return writeTimes.isAgeKnown();
    }

    /** Returns {@link PeerReport#UNKNOWN_AGE_MILLIS} if {@link #measureAgeMillis} is only an estimate. */
    long measureMaxAgeMillis() {
        return isAgeKnown() ? measureAgeMillis() : PeerReport.UNKNOWN_AGE_MILLIS;
    }

    /** Like {@link #measureMaxAgeMillis}, which counts from a snapshot that a replaced or reseeded standby lacks. */
    long measureStandbyAgeMillis() {
        return context.getCommitted().hasStandbyLostSnapshot() ? PeerReport.UNKNOWN_AGE_MILLIS : measureMaxAgeMillis();
    }

    /** The estimate suits pacing and scheduling. A promise needs {@link #measureMaxAgeMillis}. */
    public long measureAgeMillis() {
        return writeTimes.measureFromOldestWrite(context.getLoop().getMonotonicMillis());
    }

    /** A follower that has just joined, or that lacked entries of the previous term, has received writes late. */
    public void logWriteAges() {
        hasLoggedWriteAges = true;
        if (measureAgeMillis() > 0) {
            context.propose(writeTimes.describeAges());
        }
    }

    private boolean isPeerRecordExpected(long nowMillis) {
        boolean hasPeer = context.getCommitted().getCustody().peer() != null;
        return switch (contact.classifyContact()) {
            case RECORD_UNCOMMITTED -> true;
            case CONNECTING, SILENT -> hasPeer && contact.measureLinkMillis(nowMillis) < MAX_STATUS_DELAY_MILLIS;
            case NO_LINK -> hasPeer && nowMillis - startMillis < MAX_STATUS_DELAY_MILLIS && mayLinkBeUp();
            case ANSWERING, FAILING_OVER -> false;
        };
    }

    /** Returns the highest position in the peer's log that a report has shown. */
    private PeerRecord.Progress getPeerProgress() {
        PeerRecord logged = context.getProposed().getCustody().peer();
        return logged == null
                ? new PeerRecord.Progress(0, 0)
                : new PeerRecord.Progress(
                        logged.resumedTerm(),
                        Math.max(
                                logged.logIndex(),
                                peerReport == null ? 0 : peerReport.record().logIndex()));
    }

    private void observeQuery(String peerNode, PeerReport report) {
        if (isDelayed(report)) {
            channel.verifyContact();
            return;
        }
        observeReport(report, false);
        channel.recordQuery(peerNode, report.replicaNodes());
        if (answeredReport != null && answeredReport.protection() != report.protection()) {
            channel.verifyContact();
        }
    }

    private void handleAnswer(String peerNode, CustodyAnswer answer) {
        PeerReport report = answer.report();
        boolean isRolledBack = channel.provesRollback(answer);
        boolean isCurrent = !isDelayed(report) || isRolledBack;
        if (!isCurrent) {
            channel.verifyContact();
        } else {
            if (channel.provesContact(answer)) {
                answeredReport = report;
                channel.recordContact(peerNode, report.replicaNodes());
            }
            observeReport(report, isRolledBack);
        }
        channel.measureQueryAgeMillis(answer).ifPresent(ageMillis -> {
            completeness.recordAnswer(report, ageMillis);
        });
        channel.handleAnswer(answer);
    }

    /** An older report is a delayed one, unless the peer was restored from old media or replaced. */
    private boolean isDelayed(PeerReport report) {
        return report.record().isBehind(getPeerProgress());
    }

    private void observeReport(PeerReport report, boolean isRolledBack) {
        PeerRecord record = report.record();
        peerReport = report;
        linkHandover.recordStalledNodes(report.stalledNodes());
        if (isRolledBack || record.supersedes(context.getProposed().getCustody().peer())) {
            // A restored peer's log may have passed its former index, but an epoch never falls otherwise.
            boolean hasLostEpoch = record.custody().epoch()
                    < context.getProposed().getCustody().getPeerEpoch();
            context.propose(new GroupCommand.ObservePeer(
                    record,
                    context.getLoop().getWallClockMillis(),
                    isRolledBack || hasLostEpoch,
                    (report.lacksPoint() && context.getRegions().featureLevel() >= FeatureLevels.SECOND)
                            ? true
                            : null));
        }
        if (isRolledBack) {
            forkCheck.handleCurrentRecord(record);
        }
        peerClients.handleReport(report);
        branch.handleReport(report);
        receiver.handleReport(report);
    }
}
