package dev.custody.group.command;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.AttachmentQueries;
import dev.custody.group.rpc.RegionAttachments;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.Layout;
import dev.custody.model.NameLists;
import dev.custody.model.RefusalReason;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no unmanaged client is attached to the group's live disks, or may return to them. After a restore in place, such a client could
 * reconnect and write its cached state onto the restored content.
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

    /** {@code callback} receives the refusal or null, unless this primary has stopped. Null holds only during the call. */
    void checkClients(Consumer<@Nullable Refusal> callback) {
        runningCheckCount++;
        queries.startQuery(context.getGroupName(), attachments -> {
            runningCheckCount--;
            if (!context.isStopped()) {
                callback.accept(findRefusal(attachments));
            }
        });
    }

    /** {@code region} is a placeholder of a message template. */
    static Refusal refuseUnguardedWriters(PrimaryContext context, String writers, String region) {
        return context.getRules()
                .refuse(
                        RefusalReason.CLIENTS_ATTACHED,
                        describeUnguardedWriters(writers, region)
                                + ". Next: make sure that they have stopped, and repeat this command with --force and a new request ID");
    }

    static String describeUnguardedWriters(String writers, String region) {
        return "clients that attached to {group} in %s without @EPOCH have not sent NBD_CMD_DISC, and could reconnect and write stale data: %s"
                .formatted(region, writers);
    }

    /** Returns a clause for a result that names this region's unguarded writers, or an empty string. */
    static String formatWarning(PrimaryContext context) {
        String writers = context.getProposed().describeUnguardedWriters();
        return writers == null
                ? ""
                : "; " + context.getRules().formatMessage(describeUnguardedWriters(writers, "{local}"));
    }

    /** A name that was deleted keeps its clients, which would reconnect to the new group's disks. */
    static @Nullable Refusal checkCreation(PrimaryContext context, boolean force) {
        String writers = context.getProposed().describeUnguardedWriters();
        return force || writers == null ? null : refuseUnguardedWriters(context, writers, "{local}");
    }

    /** Call it before logging a change that {@code --force} has allowed despite the unguarded writers. */
    static void clearUnguardedWriters(PrimaryContext context) {
        if (context.getProposed().describeUnguardedWriters() != null) {
            context.propose(new GroupCommand.ClearUnguardedWriters());
        }
    }

    private @Nullable Refusal findRefusal(RegionAttachments attachments) {
        List<String> clients = attachments.entries().stream()
                .filter(entry -> entry.client().backupId() == null && !isManaged(entry.client()))
                .map(entry -> "%s (disk %s, through %s)"
                        .formatted(entry.client().address(), entry.client().diskName(), entry.node()))
                .toList();
        if (!clients.isEmpty()) {
            return createRefusal("clients that Custody does not manage are attached to {group}: %s. Next: stop them"
                    .formatted(NameLists.abbreviateNames(clients)));
        }
        String writers = context.getProposed().describeUnguardedWriters();
        if (attachments.unreachableNodes().isEmpty() && writers != null) {
            return refuseUnguardedWriters(context, writers, "{local}");
        }
        return attachments.unreachableNodes().isEmpty()
                ? null
                : createRefusal("%s did not answer, and may have clients of {group}. Next: start or remove that node"
                        .formatted(NameLists.abbreviateNames(attachments.unreachableNodes())));
    }

    /** A managed server that release 0.1.0 started has an epoch in its export name, but no instance ID. */
    private boolean isManaged(AttachedClient client) {
        Layout layout = context.getCommitted().getChain().getLayout();
        return client.managed()
                || (client.epoch() != null
                        && layout != null
                        && layout.spec().servers().stream()
                                .filter(server -> server.driver() != null)
                                .flatMap(server -> server.disks().stream())
                                .anyMatch(disk -> disk.name().equals(client.diskName())));
    }

    private Refusal createRefusal(String template) {
        return context.getRules()
                .refuse(
                        RefusalReason.CLIENTS_ATTACHED,
                        template
                                + ", check custody attachment list {group}, and repeat this command; --force overrides");
    }
}
