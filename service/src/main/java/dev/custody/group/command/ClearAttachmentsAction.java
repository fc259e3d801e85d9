package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.peer.GroupMirror;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerHosts;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.Layout;
import dev.custody.model.ClientEntries;
import dev.custody.model.NameLists;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the entries of clients that have stopped.
 *
 * @param force clears although a client that it would admit is connected
 * @param confirmedMessage that of a dry run, which must have named the same entries; null if none was shown
 */
record ClearAttachmentsAction(
        PrimaryContext context,
        GroupMirror mirror,
        UnmanagedClientCheck clientCheck,
        boolean force,
        @Nullable String confirmedMessage)
        implements GroupAction {
    private static final String KEPT_PREFIX = "; may still be connected, and may write: ";
    private static final String UNREACHABLE_PREFIX =
            "; the clients of these nodes are unknown, because they did not answer: ";

    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return context.getRules().checkEpoch(context.getProposed().getCustody(), expectedEpoch);
    }

    @Override
    public void execute(AttemptRun run) {
        if (force || listAdmittedPeerHosts().isEmpty() || !context.isLinkUp()) {
            checkClients(run, List.of());
            return;
        }
        mirror.askPeer(new BackupQuestion.ListConnectedHosts(), reply -> {
            if (run.isAllowed(() -> null)) {
                checkClients(run, reply == null ? List.of() : reply.hosts());
            }
        });
    }

    /** Lists the hosts of the peer's clients that this clear would admit. */
    private List<String> listAdmittedPeerHosts() {
        GroupState state = context.getProposed();
        PeerHosts hosts = state.getExternalClients().getPeerHosts();
        List<String> refusedHosts = state.getUnguardedWriters().hasStalePeerClients() ? hosts.all() : hosts.fenced();
        return state.getCustody().current().isStandby()
                ? refusedHosts
                : Stream.concat(refusedHosts.stream(), state.getExternalClients().listReplacedPeerHosts().stream())
                        .distinct()
                        .toList();
    }

    private @Nullable Refusal checkStoppedInPeer(List<String> connectedHosts) {
        List<String> hosts = listAdmittedPeerHosts().stream()
                .filter(connectedHosts::contains)
                .toList();
        return hosts.isEmpty()
                ? null
                : context.getRules()
                        .refuse(
                                RefusalReason.CLIENTS_ATTACHED,
                                "clients that have cached other content of {group} are still connected in {peer}, from %s. Next: stop them and repeat this command, with --force if they cannot reach {local}. If they have stopped, first run: custody attachment clear {group} --region {peer}"
                                        .formatted(NameLists.abbreviateNames(hosts)));
    }

    private void checkClients(AttemptRun run, List<String> connectedPeerHosts) {
        if (context.describeClientEntries().equals(ClientEntries.NONE)) {
            clearEntries(run, Set.of(), List.of());
            return;
        }
        List<Long> connectionIds = context.getProposed().listCurrentConnectionIds();
        clientCheck.queryGateways(attachments -> {
            if (run.isAllowed(
                    () -> force ? null : checkStopped(attachments), () -> checkStoppedInPeer(connectedPeerHosts))) {
                clearEntries(
                        run,
                        UnmanagedClientCheck.selectClosedConnections(connectionIds, attachments),
                        attachments.unreachableNodes());
            }
        });
    }

    private void clearEntries(AttemptRun run, Set<Long> closedIds, List<String> unreachableNodes) {
        String cleared = describeClearedEntries(closedIds);
        if (run.refuseIfPresent(checkConfirmed(cleared))) {
            return;
        }
        GroupState state = context.getProposed();
        List<String> kept = state.listCurrentConnectionIds().stream()
                .filter(id -> !closedIds.contains(id))
                .map(state.getUnguardedWriters()::getDescription)
                .toList();
        String message = cleared
                + (kept.isEmpty() ? "" : KEPT_PREFIX + NameLists.abbreviateNames(kept))
                + (unreachableNodes.isEmpty() ? "" : UNREACHABLE_PREFIX + NameLists.abbreviateNames(unreachableNodes));
        if (!run.attempt().dryRun() && context.describeClientEntries().fenced() != null) {
            context.propose(new GroupCommand.ClearFencedClients());
        }
        run.finishAsDone(message, entry -> UnmanagedClientCheck.createClear(context, entry, closedIds));
    }

    private @Nullable Refusal checkConfirmed(String cleared) {
        return confirmedMessage == null
                        || confirmedMessage.equals(cleared)
                        || confirmedMessage.startsWith(cleared + KEPT_PREFIX)
                        || confirmedMessage.startsWith(cleared + UNREACHABLE_PREFIX)
                ? null
                : context.getRules()
                        .refuse(
                                RefusalReason.CLIENTS_ATTACHED,
                                "the client entries of {group} in {local} have changed since they were shown, so none was cleared. Next: custody attachment list {group}, then repeat this command");
    }

    private @Nullable Refusal checkStopped(RegionAttachments attachments) {
        ClientEntries entries = context.describeClientEntries();
        List<String> clients = attachments.entries().stream()
                .filter(entry -> entry.client().isUnmanagedWriter() && isRefused(entry.client(), entries))
                .map(RegionAttachments.Entry::describeClient)
                .toList();
        return clients.isEmpty()
                ? null
                : context.getRules()
                        .refuse(
                                RefusalReason.CLIENTS_ATTACHED,
                                "clients that may have cached outdated content of {group} are still connected in {local}: %s. Next: stop them and repeat this command, with --force if a connection has outlasted its host"
                                        .formatted(NameLists.abbreviateNames(clients)));
    }

    private boolean isRefused(AttachedClient client, ClientEntries entries) {
        GroupState state = context.getProposed();
        Layout layout = state.getChain().getLayout();
        return (client.connectionId() != null && entries.stale() != null)
                || state.getUnguardedWriters().isRecoveryUncleared(context.getRecoveryTerm())
                || (client.externalClient() != null
                        && layout != null
                        && entries.fenced() != null
                        && state.isClientFenced(
                                layout.diskNames().indexOf(client.diskName()), client.externalClient()));
    }

    /** The text identifies the entries, also where it omits some. */
    private String describeClearedEntries(Set<Long> closedIds) {
        GroupState state = context.getProposed();
        List<String> clients = new ArrayList<>(state.listRefusedClients(context.getRecoveryTerm()));
        state.listCurrentConnectionIds().stream()
                .filter(closedIds::contains)
                .forEach(id -> clients.add(state.getUnguardedWriters().getDescription(id)));
        String region = context.getRegions().localRegion();
        if (clients.isEmpty()) {
            return "no stale or closed connection is known in " + region;
        }
        String names = NameLists.abbreviateNames(clients);
        return "cleared in %s: %s".formatted(region, names)
                + (names.equals(String.join(", ", clients)) ? "" : " (list %08x)".formatted(clients.hashCode()));
    }
}
