package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.ExternalClients;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.UnguardedWriters;
import dev.custody.mirror.PeerReport;
import dev.custody.model.FeatureLevels;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Exchanges the clients of {@code GROUP/DISK} with the peer, which must not let them write onto other content after a takeover or a split. */
final class PeerClients {
    private final PrimaryContext context;
    private final LongSupplier measureAgeMillis;
    private boolean hasReportedClients;

    /** {@code measureAgeMillis} gives the age of the oldest write that the standby lacks, or 0. */
    PeerClients(PrimaryContext context, LongSupplier measureAgeMillis) {
        this.measureAgeMillis = measureAgeMillis;
        this.context = context;
    }

    /** Returns {@link PeerReport#unguardedWriters} for a report that is about to be sent. */
    List<String> reportClients() {
        List<String> clients = listClients();
        hasReportedClients = !clients.isEmpty();
        return clients;
    }

    /** An attach waits for the next report, so that a tool's short connection costs no exchange. The end of the last entry does not wait. */
    boolean takeReportRequest() {
        boolean isOutdated = hasReportedClients && listClients().isEmpty();
        hasReportedClients &= !isOutdated;
        return isOutdated;
    }

    void handleReport(PeerReport report) {
        if (!context.hasFeatureLevel(FeatureLevels.SECOND)) {
            return;
        }
        GroupState state = context.getProposed();
        recordPeerHosts(report);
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
            if (!Objects.equals(description, writers.findReportedPeerClients())) {
                context.propose(new GroupCommand.RecordPeerClients(description));
            }
        }
    }

    /** Returns {@link PeerReport#clientHosts}. */
    List<String> listClientHosts() {
        GroupState state = context.getCommitted();
        return state.getUnguardedWriters()
                .listClientHosts(
                        state.getCustody().current().isStandby() ? Long.MIN_VALUE : computeMirroredUntilMillis());
    }

    /** An address is added only in a split: after a planned failover, the peer's clients know this region's content. */
    private void recordPeerHosts(PeerReport report) {
        GroupState state = context.getProposed();
        ExternalClients clients = state.getExternalClients();
        List<String> knownHosts = clients.listPeerHosts();
        boolean isSplit = state.getCustody().needsResync(state.getChain().listSnapshotIds());
        List<String> hosts = report.clientHosts().stream()
                .filter(host -> isSplit || knownHosts.contains(host))
                .toList();
        if (hosts.equals(knownHosts)) {
            return;
        }
        List<String> ownHosts = state.getUnguardedWriters().listClientHosts(Long.MIN_VALUE);
        context.propose(new GroupCommand.RecordPeerHosts(
                hosts,
                hosts.stream()
                        .filter(host ->
                                knownHosts.contains(host) ? clients.isPeerHostAdmitted(host) : ownHosts.contains(host))
                        .toList()));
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
