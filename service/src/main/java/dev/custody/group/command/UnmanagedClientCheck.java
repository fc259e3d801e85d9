package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.ExternalClients;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.RequestTable;
import dev.custody.mirror.PeerWriter;
import dev.custody.model.NameLists;
import dev.custody.model.RefusalReason;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no unmanaged client is attached to the group's live disks, or may return to them, and clears the entries of those
 * that have stopped. A planned replacement of the content is refused for such a client, because writes would be refused after it.
 */
public final class UnmanagedClientCheck {
    private final PrimaryContext context;
    private final AttachmentQueries queries;
    private int runningCheckCount;

    public UnmanagedClientCheck(PrimaryContext context, AttachmentQueries queries) {
        this.context = context;
        this.queries = queries;
    }

    /**
     * Returns whether an attach to a live disk must wait. From the start of a check until its restore has committed, a
     * new client would be missing from its gateway's answer, and still read the content that is about to be replaced.
     */
    public boolean defersAttaches() {
        return runningCheckCount > 0
                || context.getProposed().getCustody().activeSinceEpoch()
                        > context.getCommitted().getCustody().activeSinceEpoch();
    }

    /** Attaches wait until the returned callback is called. */
    <T extends @Nullable Object> Consumer<T> deferAttachesUntil(Consumer<T> callback) {
        runningCheckCount++;
        return value -> {
            runningCheckCount--;
            callback.accept(value);
        };
    }

    /** Unless {@code force} is set, refuses {@code run} if there is such a client. There is none only during {@code change}. */
    void runWithoutClients(AttemptRun run, boolean force, Runnable change) {
        if (force) {
            change.run();
            return;
        }
        queryGateways(attachments -> {
            if (run.isAllowed(() -> findRefusal(attachments))) {
                change.run();
            }
        });
    }

    void queryGateways(Consumer<RegionAttachments> callback) {
        queries.startQuery(context.getGroupName(), deferAttachesUntil(attachments -> {
            if (!context.isStopped()) {
                callback.accept(attachments);
            }
        }));
    }

    /**
     * Finds the entries that are not stale, and whose connections are known to be closed. An open connection must keep its
     * entry, because its client would otherwise be unknown at the next replacement of the content.
     */
    void findClosedConnections(Consumer<Set<Long>> callback) {
        List<Long> connectionIds = context.getProposed().listCurrentConnectionIds();
        if (connectionIds.isEmpty()) {
            callback.accept(Set.of());
            return;
        }
        queryGateways(attachments -> callback.accept(selectClosedConnections(connectionIds, attachments)));
    }

    /** {@code connectionIds} must have been logged before the query started. */
    static Set<Long> selectClosedConnections(List<Long> connectionIds, RegionAttachments attachments) {
        Set<Long> closedIds = new HashSet<>(connectionIds);
        attachments.entries().forEach(entry -> closedIds.remove(entry.client().connectionId()));
        return attachments.unreachableNodes().isEmpty() ? closedIds : Set.of();
    }

    /** {@code region} is a placeholder of a message template. */
    static Refusal refuseUnguardedWriters(PrimaryContext context, String writers, String region) {
        return context.getRules()
                .refuse(
                        RefusalReason.CLIENTS_ATTACHED,
                        "clients of {group} in %s have not sent NBD_CMD_DISC, and could reconnect with stale data: %s"
                                        .formatted(region, writers)
                                + describeRemedy(region));
    }

    /** Returns a template's clause that names the clients which are stale after the result's change, or an empty string. */
    static String describeStaleWriters(PrimaryContext context, @Nullable String peerClients) {
        String writers = Stream.of(context.describeClientEntries().describeAllClients(), peerClients)
                .filter(Objects::nonNull)
                .collect(Collectors.joining(", "));
        return writers.isEmpty()
                ? ""
                : "; {group}/DISK refuses writes in {local}, because these clients could reconnect with stale data: "
                        + writers + describeRemedy("{local}");
    }

    private static String describeRemedy(String region) {
        return ". Next: make sure that they have stopped, and run custody attachment clear {group} --region " + region;
    }

    static String formatWarning(PrimaryContext context) {
        return context.getRules().formatMessage(describeStaleWriters(context, null));
    }

    /** Returns a clause that names the hosts which a restore in place fences, or an empty string. */
    static String formatPeerHostWarning(PrimaryContext context) {
        ExternalClients clients = context.getProposed().getExternalClients();
        List<String> hosts = Stream.concat(
                        clients.getPeerHosts().all().stream(),
                        clients.getPeerWriters().stream().map(PeerWriter::getHost))
                .distinct()
                .toList();
        return hosts.isEmpty()
                ? ""
                : context.getRules()
                        .formatMessage(
                                "; {group}/DISK refuses the writes of hosts whose clients in {peer} have not sent NBD_CMD_DISC: "
                                        + NameLists.abbreviateNames(hosts) + describeRemedy("{local}"));
    }

    /** A name that was deleted keeps its clients, which would reconnect to the new group's disks. */
    static @Nullable Refusal checkCreation(PrimaryContext context, boolean force) {
        String writers = context.describeClientEntries().describeAllClients();
        return force || writers == null ? null : refuseUnguardedWriters(context, writers, "{local}");
    }

    /** Call it before logging a change that {@code --force} has allowed despite the entries of a standby or a deleted group. */
    static void clearUnguardedWriters(PrimaryContext context) {
        clearUnguardedWriters(context, Set.of());
    }

    /** {@code closedIds} is the result of {@link #findClosedConnections}. */
    static void clearUnguardedWriters(PrimaryContext context, Set<Long> closedIds) {
        if (context.describeClientEntries().describeAllClients() != null) {
            context.propose(createClear(context, null, closedIds));
        }
    }

    static GroupCommand createClear(PrimaryContext context, RequestTable.@Nullable Entry request, Set<Long> closedIds) {
        List<Long> keptIds = context.getProposed().listCurrentConnectionIds().stream()
                .filter(id -> !closedIds.contains(id))
                .toList();
        return new GroupCommand.ClearUnguardedWriters(request, keptIds, context.getRecoveryTerm());
    }

    private @Nullable Refusal findRefusal(RegionAttachments attachments) {
        List<String> clients = attachments.entries().stream()
                .filter(entry -> entry.client().isUnmanagedWriter())
                .map(RegionAttachments.Entry::describeClient)
                .toList();
        if (!clients.isEmpty()) {
            return createRefusal("clients that Custody does not manage are attached to {group}: %s. Next: stop them"
                    .formatted(NameLists.abbreviateNames(clients)));
        }
        String writers = context.describeClientEntries().describeAllClients();
        if (attachments.unreachableNodes().isEmpty() && writers != null) {
            return refuseUnguardedWriters(context, writers, "{local}");
        }
        return attachments.unreachableNodes().isEmpty()
                ? null
                : createRefusal("%s did not answer, and may have clients of {group}. Next: start or remove that node"
                        .formatted(NameLists.abbreviateNames(attachments.unreachableNodes())));
    }

    private Refusal createRefusal(String template) {
        return context.getRules()
                .refuse(
                        RefusalReason.CLIENTS_ATTACHED,
                        template
                                + ", check custody attachment list {group}, and repeat this command; --force overrides");
    }
}
