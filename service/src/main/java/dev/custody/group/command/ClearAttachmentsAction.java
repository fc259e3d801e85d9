package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.AttemptRun;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.GroupAction;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.model.ClientEntries;
import dev.custody.model.NameLists;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Removes the entries of clients that have stopped. Unless {@code force} is set, it is refused while a client that it would admit is connected. */
record ClearAttachmentsAction(PrimaryContext context, UnmanagedClientCheck clientCheck, boolean force)
        implements GroupAction {
    @Override
    public @Nullable Refusal checkPreconditions(ChangeRules rules, long expectedEpoch) {
        return context.getRules().checkEpoch(context.getProposed().getCustody(), expectedEpoch);
    }

    @Override
    public void execute(AttemptRun run) {
        if (context.describeClientEntries().equals(ClientEntries.NONE)) {
            clearEntries(run, Set.of(), List.of());
            return;
        }
        List<Long> connectionIds = context.getProposed().listCurrentConnectionIds();
        clientCheck.queryGateways(attachments -> {
            if (run.isAllowed(() -> force ? null : checkStopped(attachments))) {
                clearEntries(
                        run,
                        UnmanagedClientCheck.selectClosedConnections(connectionIds, attachments),
                        attachments.unreachableNodes());
            }
        });
    }

    private void clearEntries(AttemptRun run, Set<Long> closedIds, List<String> unreachableNodes) {
        String message = describeClear(closedIds)
                + (unreachableNodes.isEmpty()
                        ? ""
                        : "; %s did not answer, so its clients are unknown"
                                .formatted(NameLists.abbreviateNames(unreachableNodes)));
        if (!run.attempt().dryRun() && context.describeClientEntries().fenced() != null) {
            context.propose(new GroupCommand.ClearFencedClients());
        }
        run.finishAsDone(message, entry -> UnmanagedClientCheck.createClear(context, entry, closedIds));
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
                        && state.getExternalClients()
                                .isFenced(layout.diskNames().indexOf(client.diskName()), client.externalClient()));
    }

    private String describeClear(Set<Long> closedIds) {
        GroupState state = context.getProposed();
        ClientEntries entries = context.describeClientEntries();
        List<String> cleared =
                new ArrayList<>(Stream.concat(Stream.ofNullable(entries.stale()), Stream.ofNullable(entries.fenced()))
                        .toList());
        List<String> kept = new ArrayList<>();
        for (long connectionId : state.listCurrentConnectionIds()) {
            (closedIds.contains(connectionId) ? cleared : kept)
                    .add(state.getUnguardedWriters().getDescription(connectionId));
        }
        String region = context.getRegions().localRegion();
        return (cleared.isEmpty()
                        ? "no stale or closed connection is known in " + region
                        : "cleared in %s: %s".formatted(region, NameLists.abbreviateNames(cleared)))
                + (kept.isEmpty() ? "" : "; may still be connected, and may write: " + NameLists.abbreviateNames(kept));
    }
}
