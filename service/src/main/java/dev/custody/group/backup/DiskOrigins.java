package dev.custody.group.backup;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.CloneOrigin;
import dev.custody.mirror.Layout;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSource;
import dev.custody.model.GroupSpec;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.SpecEffect;
import dev.custody.replication.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the backups retained from which this group creates disks. The source releases a backup once this group disowns the
 * request's ID. An ID belongs to one attempt of one primary, which therefore cannot log it after that answer.
 */
public final class DiskOrigins {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    private final PrimaryContext context;
    private final Catalog catalog;
    private final CrossGroupClient crossGroupClient;

    /** The IDs of the running attempts. */
    private final Set<String> pendingRequestIds = new HashSet<>();

    /** The source of the new disk {@code diskName}. {@code requestId} is null if it was only checked. */
    public record Retention(
            String diskName, DiskSource source, @Nullable String requestId, GroupReply.RetainedDisk disk) {
        /** Returns null if the disk of {@code spec} can be created from the source. */
        public @Nullable CommandResult findFailure(GroupSpec spec) {
            if (disk.result().outcome() != Outcome.DONE) {
                return disk.result();
            }
            String message = "disk %s is smaller than %s. Next: list it with a size of at least %d bytes"
                    .formatted(diskName, source.formatExportName(), disk.sizeBytes());
            return spec.listDisks().stream()
                            .anyMatch(
                                    target -> target.name().equals(diskName) && target.sizeBytes() >= disk.sizeBytes())
                    ? null
                    : CommandResults.createRefused(new Refusal(RefusalReason.INVALID_SPEC_CHANGE, message), 0, null);
        }

        public SpecEffect toEffect(boolean isReadOnly) {
            String consequence = isReadOnly
                    ? "its writes wait until it is copied"
                    : "the group is unprotected until the copy has been mirrored";
            return new SpecEffect(
                    SpecEffect.Kind.COPY_DISK,
                    diskName,
                    "from %s; %s%s"
                            .formatted(
                                    source.formatExportName(),
                                    consequence,
                                    disk.result().message()));
        }

        public CloneOrigin toOrigin(Layout layout, long baseLayerId, boolean isReadOnly) {
            var mapping = new CloneOrigin.Disk(
                    layout.diskNames().indexOf(diskName),
                    disk.diskNumber(),
                    disk.sizeBytes(),
                    isReadOnly ? true : null);
            return new CloneOrigin(
                    source.getGroupName(),
                    source.backupId(),
                    requireNonNull(requestId),
                    null,
                    baseLayerId,
                    0,
                    disk.dataBytes(),
                    mapping);
        }
    }

    public DiskOrigins(PrimaryContext context, Catalog catalog, CrossGroupClient crossGroupClient) {
        this.context = context;
        this.catalog = catalog;
        this.crossGroupClient = crossGroupClient;
    }

    /**
     * {@code callback} receives the answers, up to the first that fails, and a task that ends the attempt. That task releases the
     * sources which have not been logged as origins by then.
     */
    public void retainSources(
            Map<String, DiskSource> sources, boolean dryRun, BiConsumer<List<Retention>, Runnable> callback) {
        List<Retention> retentions = new ArrayList<>();
        retainNext(
                sources.entrySet().iterator(),
                dryRun,
                retentions,
                () -> callback.accept(retentions, () -> retentions.forEach(this::releaseIfUnused)));
    }

    public void checkOrigin(GroupRequest.CheckOrigin request, Consumer<GroupReply> respond) {
        CommandResult result = pendingRequestIds.contains(request.requestId())
                        || context.getProposed().hasOrigin(request.requestId())
                ? CommandResults.createRunning("in use", 0)
                : CommandResults.createDone("unused", 0);
        context.publish(() -> respond.accept(new GroupReply.Command(result)));
    }

    private void retainNext(
            Iterator<Map.Entry<String, DiskSource>> sources,
            boolean dryRun,
            List<Retention> retentions,
            Runnable onEnd) {
        if (!sources.hasNext()) {
            onEnd.run();
            return;
        }
        Map.Entry<String, DiskSource> entry = sources.next();
        DiskSource source = entry.getValue();
        String requestId = dryRun ? null : context.generateId() + "/disk";
        if (requestId != null) {
            pendingRequestIds.add(requestId);
        }
        Consumer<GroupReply.RetainedDisk> onReply = reply -> {
            retentions.add(new Retention(entry.getKey(), source, requestId, reply));
            if (reply.result().outcome() == Outcome.DONE) {
                retainNext(sources, dryRun, retentions, onEnd);
            } else {
                onEnd.run();
            }
        };

        if (!catalog.isPlaced(source.getGroupName())) {
            onReply.accept(
                    RetainedDisks.refuseUnknownBackup(context.getRegions().localRegion(), source));
            return;
        }
        String silence =
                "the primary of group %s did not answer; check `custody node list`".formatted(source.getGroupName());
        crossGroupClient.callGroup(
                source.getGroupName(),
                new GroupRequest.RetainDisk(source, context.getGroupName(), requestId),
                CALL_TIMEOUT,
                onReply,
                () -> onReply.accept(new GroupReply.RetainedDisk(
                        new CommandResult(Outcome.FAILED, null, silence, 0, null, null), 0, 0, 0)));
    }

    private void releaseIfUnused(Retention retention) {
        String requestId = retention.requestId();
        if (requestId != null
                && pendingRequestIds.remove(requestId)
                && !context.getProposed().hasOrigin(requestId)
                && retention.disk().result().outcome() == Outcome.DONE) {
            crossGroupClient.callGroup(
                    retention.source().getGroupName(),
                    new GroupRequest.ReleaseOrigin(requestId),
                    CALL_TIMEOUT,
                    _ -> {},
                    () -> {});
        }
    }
}
