package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerHosts;
import dev.custody.group.state.UnguardedWriters;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.PeerWriter;
import dev.custody.mirror.Snapshot;
import dev.custody.model.FeatureLevels;
import dev.custody.model.NameLists;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Exchanges the clients of {@code GROUP/DISK} with the peer, which must not let them write onto other content after a takeover or a split. */
final class PeerClients {
    /** A tool's connection ends within this time, and a cut just after its DISC must not leave its host fenced. */
    private static final Duration RECENT_DURATION = Duration.ofSeconds(3);

    private final PrimaryContext context;
    private final AttachmentQueries queries;
    private final Runnable exchangeReports;
    private final Map<String, Long> firstMillisByHost = new HashMap<>();
    private final LongSupplier measureAgeMillis;
    private boolean hasReportedClients;
    private List<String> reportedHosts = List.of();

    /** {@code measureAgeMillis} gives the age of the oldest write that the standby lacks, or 0. */
    PeerClients(
            PrimaryContext context,
            AttachmentQueries queries,
            LongSupplier measureAgeMillis,
            Runnable exchangeReports) {
        this.queries = queries;
        this.exchangeReports = exchangeReports;
        this.measureAgeMillis = measureAgeMillis;
        this.context = context;
        // An entry has no time, so those of an earlier primary count as lasting.
        long firstMillis = context.getLoop().getMonotonicMillis() - RECENT_DURATION.toMillis();
        context.getCommitted()
                .getUnguardedWriters()
                .listClientHosts(Long.MIN_VALUE)
                .forEach(host -> firstMillisByHost.put(host, firstMillis));
    }

    /** Returns {@link PeerReport#unguardedWriters} for a report that is about to be sent. */
    List<String> reportClients() {
        List<String> clients = listClients();
        hasReportedClients = !clients.isEmpty();
        return clients;
    }

    /** A change of the lasting hosts and the end of the last entry need a report, because the peer fences or admits clients by it. */
    boolean takeReportRequest() {
        boolean isOutdated = hasReportedClients && listClients().isEmpty();
        hasReportedClients &= !isOutdated;
        List<String> hosts = listLastingHosts();
        if (!reportedHosts.equals(hosts) && context.hasFeatureLevel(FeatureLevels.SECOND)) {
            reportedHosts = hosts;
            return true;
        }
        return isOutdated;
    }

    /** Returns {@link PeerReport#recentClientHosts}. */
    List<String> listRecentHosts() {
        List<String> lastingHosts = listLastingHosts();
        return listClientHosts().stream()
                .filter(host -> !lastingHosts.contains(host))
                .toList();
    }

    private List<String> listLastingHosts() {
        List<String> hosts = listClientHosts();
        firstMillisByHost.keySet().retainAll(hosts);
        if (hosts.isEmpty()) {
            return hosts;
        }
        long nowMillis = context.getLoop().getMonotonicMillis();
        for (String host : hosts) {
            if (firstMillisByHost.putIfAbsent(host, nowMillis) == null) {
                context.getLoop().schedule(RECENT_DURATION.plusMillis(100), () -> {
                    if (!context.isStopped() && takeReportRequest()) {
                        exchangeReports.run();
                    }
                });
            }
        }
        return hosts.stream()
                .filter(host ->
                        nowMillis - firstMillisByHost.getOrDefault(host, nowMillis) >= RECENT_DURATION.toMillis())
                .toList();
    }

    void handleReport(PeerReport report) {
        if (!context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return;
        }
        GroupState state = context.getProposed();
        recordPeerHosts(report);
        recordPeerWriters(report);
        UnguardedWriters writers = state.getUnguardedWriters();
        if (report.unguardedWriters().isEmpty()) {
            if (writers.findReportedPeerClients() != null || writers.hasStalePeerClients()) {
                context.propose(new GroupCommand.RecordPeerClients(null));
            }
        } else if (state.getCustody().current().isStandby()
                && !report.record().custody().isStandby()) {
            String description = "%s in region %s"
                    .formatted(
                            String.join(", ", report.unguardedWriters()),
                            context.getRegions().peerRegion());
            // A stand-down has abandoned the content under which those clients were stale.
            if (writers.hasStalePeerClients()) {
                context.propose(new GroupCommand.RecordPeerClients(null));
            }
            if (!Objects.equals(
                    description, context.getProposed().getUnguardedWriters().findReportedPeerClients())) {
                context.propose(new GroupCommand.RecordPeerClients(description));
            }
        }
    }

    /** Returns {@link PeerReport#diskWriters}. */
    List<PeerWriter> listDiskWriters() {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        return layout == null || state.getUnguardedWriters().isEmpty()
                ? List.of()
                : state.getExternalClients().listWriters(layout, state.getUnguardedWriters());
    }

    /** Only a standby learns of new writers. After its takeover, it forgets those whose entries have ended. */
    private void recordPeerWriters(PeerReport report) {
        GroupState state = context.getProposed();
        List<PeerWriter> known = state.getExternalClients().getPeerWriters();
        List<PeerWriter> writers = state.getCustody().current().isStandby()
                        && !report.record().custody().isStandby()
                ? report.diskWriters()
                : known.stream()
                        .filter(writer -> report.diskWriters().stream().anyMatch(writer::isSameClient)
                                || listArrivedHosts().contains(writer.getHost())
                                || (lacksLayout(report) && report.clientHosts().contains(writer.getHost())))
                        .toList();
        if (!writers.equals(known)) {
            context.propose(new GroupCommand.RecordPeerWriters(writers));
        }
    }

    /** A region that is being reseeded cannot name its writers' disks. */
    private static boolean lacksLayout(PeerReport report) {
        return report.record().snapshotIds().stream().allMatch(Snapshot.INITIAL.id()::equals);
    }

    /** Returns {@link PeerReport#clientHosts} for a report that is about to be sent. */
    List<String> reportClientHosts() {
        reportedHosts = listLastingHosts();
        return listClientHosts();
    }

    List<String> listStaleClientHosts() {
        GroupState state = context.getCommitted();
        return state.getCustody().current().isStandby()
                ? List.of()
                : mergeHosts(state.getUnguardedWriters().listStaleClientHosts(), listFencedClientHosts());
    }

    /** A fenced client's entry is not stale, and a failback must not admit it. A split has its own rule for every host. */
    private List<String> listFencedClientHosts() {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        if (layout == null || state.getCustody().current().isStandby()) {
            return List.of();
        }
        List<String> hosts = state.getExternalClients().listArrivedFencedHosts(layout, state.getUnguardedWriters());
        return hosts.isEmpty()
                        || state.getCustody().needsResync(state.getChain().listSnapshotIds())
                ? List.of()
                : hosts;
    }

    private static List<String> mergeHosts(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream())
                .distinct()
                .sorted()
                .toList();
    }

    private List<String> listClientHosts() {
        GroupState state = context.getCommitted();
        UnguardedWriters writers = state.getUnguardedWriters();
        Layout layout = state.getChain().getLayout();
        // The standby has a deleted group's last writes, but a new group of that name does not.
        boolean isDeleted = layout != null && layout.spec().describesDeletedGroup();
        return writers.isEmpty()
                ? List.of()
                : mergeHosts(
                        writers.listClientHosts(
                                state.getCustody().current().isStandby() || isDeleted
                                        ? Long.MIN_VALUE
                                        : computeMirroredUntilMillis()),
                        listFencedClientHosts());
    }

    /** A standby follows the peer's content, so only the peer's stale and fenced clients stay fenced there. It has no current client that could exempt a host. */
    private void recordPeerHosts(PeerReport report) {
        GroupState state = context.getProposed();
        PeerHosts known = state.getExternalClients().getPeerHosts();
        if (report.clientHosts().isEmpty() && known.all().isEmpty()) {
            return;
        }
        boolean isSplit = state.getCustody().needsResync(state.getChain().listSnapshotIds());
        boolean keepsFences = !state.getCustody().current().isStandby()
                || report.record().custody().isStandby();
        Predicate<String> hasOtherContent = host -> (isSplit
                        && (!report.recentClientHosts().contains(host)
                                || known.admitted().contains(host)))
                || report.staleClientHosts().contains(host)
                || (keepsFences && known.fenced().contains(host));
        List<String> hosts = mergeHosts(
                report.clientHosts(),
                known.fenced().stream().filter(listArrivedHosts()::contains).toList());
        PeerHosts updated = keepsFences
                ? known.applyReport(
                        hosts, hasOtherContent, state.getUnguardedWriters().listExemptHosts())
                : new PeerHosts(hosts, hosts.stream().filter(hasOtherContent).toList(), List.of());
        if (!updated.equals(known)) {
            context.propose(new GroupCommand.RecordPeerHosts(updated));
        }
    }

    /** Finds the hosts of the open connections to {@code GROUP/DISK}. An entry cannot tell, because it outlasts a connection that ended with its node. */
    void findConnectedHosts(Consumer<List<String>> callback) {
        queries.startQuery(context.getGroupName(), attachments -> {
            if (context.isStopped()) {
                return;
            }
            UnguardedWriters writers = context.getProposed().getUnguardedWriters();
            callback.accept(attachments.entries().stream()
                    .map(entry -> entry.client().connectionId())
                    .filter(id -> id != null && writers.containsNetworkWriter(id))
                    .map(writers::getDescription)
                    .flatMap(UnguardedWriter::parseHost)
                    .distinct()
                    .toList());
        });
    }

    /** A fenced client that has come here must stay fenced when the peer's entry ends, because the peer cannot see that it still runs. */
    private List<String> listArrivedHosts() {
        GroupState state = context.getProposed();
        return state.getCustody().current().isStandby()
                ? List.of()
                : state.getUnguardedWriters().listClientHosts(Long.MIN_VALUE);
    }

    private long computeMirroredUntilMillis() {
        long ageMillis = measureAgeMillis.getAsLong();
        return ageMillis == 0 ? Long.MAX_VALUE : context.getLoop().getWallClockMillis() - ageMillis;
    }

    private List<String> listClients() {
        GroupState state = context.getCommitted();
        if (state.getCustody().current().isStandby()) {
            return Stream.ofNullable(state.describeClientEntries(context.getRecoveryTerm())
                            .stale())
                    .toList();
        }
        List<String> clients = state.getUnguardedWriters().listNetworkClients(computeMirroredUntilMillis());
        return clients.isEmpty() || !context.hasFeatureLevel(FeatureLevels.SECOND)
                ? List.of()
                : List.of(NameLists.abbreviateNames(clients));
    }
}
