package dev.custody.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.Json;
import dev.custody.api.model.SparseStreamReader.Chunk;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.WriteRestriction;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates a group from exported files. Until all its data is written, the group has no drivers, no schedule and only the label
 * {@link #LABEL_KEY}, so that no server starts on it and no selector takes it for the finished group.
 */
public final class BackupImporter {
    public static final String LABEL_KEY = "incomplete-import";

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private final ClusterClient cluster;
    private final ApiClient region;
    private final ExportChain chain;
    private final Order order;
    private final Deadline deadline;
    private final Consumer<String> warningListener;
    private final OutageRetrier retrier;
    private final String importId;
    private @Nullable ObjectNode finalSpec;
    private long readBytes;

    public record Order(String requestId, String groupName, String regionName, boolean startServers, boolean force) {}

    public BackupImporter(
            ClusterClient cluster,
            ExportChain chain,
            Order order,
            Deadline deadline,
            Consumer<String> warningListener) {
        this.cluster = cluster;
        this.chain = chain;
        this.order = order;
        this.deadline = deadline;
        this.warningListener = warningListener;
        region = cluster.getRegion(order.regionName());
        retrier = new OutageRetrier(deadline, warningListener);
        importId = UUID.nameUUIDFromBytes((order.requestId() + chain.listBackupIds()).getBytes(UTF_8))
                .toString();
    }

    /** Returns whether an earlier command with this request ID has completed the group, and no stand-down has undone that. */
    public boolean isComplete() {
        return findSpec().filter(this::isIncompleteSpec).isEmpty() && wasCompleted();
    }

    private boolean wasCompleted() {
        return retrier.retryRequest(() -> region.findHistory(order.groupName())).stream()
                .flatMap(history -> history.events().reversed().stream())
                .takeWhile(event -> !event.action().equals("delete_group"))
                .filter(event -> event.requestId().equals(order.requestId())
                        && event.action().equals("change_spec"))
                .map(GroupHistory.Event::detail)
                .anyMatch(detail -> detail.contains(importId));
    }

    /** Checks that the group can be created, or is this request's incomplete one, and that its final spec is accepted. */
    public GroupApplier.Result checkGroup() {
        // After a later change of the group, the region would refuse to repeat the creation, also in a dry run.
        if (isIncompleteGroupActive()) {
            return checkFinalSpec();
        }
        Optional<GroupSpec> existing = findSpec().filter(spec -> !spec.describesDeletedGroup());
        GroupApplier.Result result = applyIncompleteSpec(true);
        if (existing.map(spec -> !isIncompleteSpec(spec)).orElse(result.change() == Change.UPDATED)) {
            return new GroupApplier.Result(
                    order.groupName(),
                    order.regionName(),
                    Outcome.REFUSED,
                    Change.REFUSED,
                    RefusalReason.GROUP_EXISTS,
                    "group %s exists; choose another name or, to continue an import, repeat it with its --request-id"
                            .formatted(order.groupName()));
        }
        return result.outcome() == Outcome.DONE ? checkFinalSpec() : result;
    }

    private GroupApplier.Result checkFinalSpec() {
        return applySpec(createApplier(true), getFinalSpec().deepCopy().put("active_region", order.regionName()), true);
    }

    public void verifyFiles(LongConsumer totalBytesListener) throws IOException {
        readBytes = 0;
        for (String diskName : chain.listDiskNames()) {
            chain.readDisk(diskName, List.of(), chunk -> recordProgress(chunk, totalBytesListener));
        }
    }

    public GroupApplier.Result importGroup(LongConsumer totalBytesListener) throws IOException {
        // The verification can take hours, in which the name may be taken.
        GroupApplier.Result check = checkGroup();
        // The region would refuse to repeat the creation after any later change of the group, such as a takeover.
        GroupApplier.Result creation =
                check.outcome() == Outcome.DONE && !isIncompleteGroupActive() ? applyIncompleteSpec(false) : check;
        if (creation.outcome() != Outcome.DONE) {
            return creation;
        }
        long epoch = getEpochOfIncompleteGroup();
        readBytes = 0;
        for (String diskName : chain.listDiskNames()) {
            try (var upload = new DiskUpload(
                    index -> connectDisk(diskName, epoch, index), this::areWritesDelayed, deadline, warningListener)) {
                // An interrupted import has written some extents, and a client may have written others.
                chain.readDisk(diskName, upload.listDataExtents(), chunk -> {
                    upload.addChunk(chunk);
                    recordProgress(chunk, totalBytesListener);
                });
                upload.writeBatch();
            }
        }
        return completeGroup(epoch);
    }

    private void recordProgress(Chunk chunk, LongConsumer totalBytesListener) {
        if (Thread.currentThread().isInterrupted()) {
            throw IncompleteException.createForInterrupt();
        }
        if (deadline.hasExpired()) {
            throw new IncompleteException("timeout: the import has stopped");
        }
        readBytes += chunk.data().length;
        totalBytesListener.accept(readBytes);
    }

    /** The label is checked after the attach, so every write that follows the import's end fences this connection. */
    private NbdClient connectDisk(String diskName, long epoch, int nodeIndex) throws IOException {
        URI gateway = retrier.retryRequest(
                () -> region.chooseGateway(order.groupName().hashCode() + nodeIndex));
        NbdClient client =
                NbdClient.connect(gateway, "%s/%s@%d".formatted(order.groupName(), diskName, epoch), WRITE_TIMEOUT);
        try {
            getEpochOfIncompleteGroup();
            return client;
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
    }

    /** Throws unless the group still belongs to this import. */
    private long getEpochOfIncompleteGroup() {
        return retrier.retryRequest(() -> {
            GroupDetail detail = region.findGroup(order.groupName()).orElse(null);
            if (detail == null || detail.spec() == null) {
                throw new ApiException(
                        ApiError.Code.UNAVAILABLE, "group %s does not answer".formatted(order.groupName()));
            }
            if (!isIncompleteSpec(detail.spec())) {
                throw new ApiException(
                        ApiError.Code.REFUSED,
                        "group %s no longer has the label %s=%s, so the import has stopped"
                                .formatted(order.groupName(), LABEL_KEY, importId));
            }
            return Objects.requireNonNull(detail.group().status()).epoch();
        });
    }

    /** Both regions check a spec, but only the importing one applies it: a peer that has taken over lacks data. */
    private GroupApplier createApplier(boolean dryRun) {
        return new GroupApplier(
                dryRun ? cluster : cluster.restrictToRegion(order.regionName()),
                deadline,
                warningListener,
                order.force(),
                false);
    }

    private static GroupApplier.Result applySpec(GroupApplier applier, ObjectNode spec, boolean dryRun) {
        var file = new GroupFile(List.of(Json.MAPPER.convertValue(spec, GroupFile.Group.class)));
        return applier.applyFile(file, dryRun).stream()
                .min(Comparator.comparing(
                        result -> result.outcome() == Outcome.DONE || result.outcome() == Outcome.CANCELLED))
                .orElseThrow();
    }

    private GroupApplier.Result applyIncompleteSpec(boolean dryRun) {
        ObjectNode spec = getFinalSpec().deepCopy().retain("name", "priority", "servers");
        spec.path("servers").forEach(server -> ((ObjectNode) server).remove(List.of("driver", "hosts")));
        spec.put("active_region", order.regionName()).putObject("labels").put(LABEL_KEY, importId);
        return applySpec(createApplier(dryRun), spec, dryRun);
    }

    /** Without {@code active_region}, a region of 0.4.0 at least does not create a group that was deleted meanwhile. */
    private GroupApplier.Result completeGroup(long epoch) {
        GroupApplier applier = createApplier(false);
        if (retrier.retryRequest(region::getRegion).featureLevel() >= FeatureLevels.SECOND) {
            applier.requireEpoch(order.groupName(), epoch);
        }
        return applySpec(applier, getFinalSpec(), false);
    }

    private ObjectNode getFinalSpec() {
        if (finalSpec == null) {
            finalSpec = new ImportedSpec(cluster, order, retrier, warningListener).buildSpec(chain.getSpec());
        }
        return finalSpec;
    }

    /** Is empty for a group that is unknown, or has a placement alone. */
    private Optional<GroupSpec> findSpec() {
        return findAnsweringGroup().map(GroupDetail::spec);
    }

    private Optional<GroupDetail> findAnsweringGroup() {
        return retrier.retryRequest(() -> {
            Optional<GroupDetail> detail = region.findGroup(order.groupName());
            if (detail.isPresent() && detail.get().group().status() == null) {
                throw new ApiException(
                        ApiError.Code.UNAVAILABLE, "group %s does not answer".formatted(order.groupName()));
            }
            return detail;
        });
    }

    private boolean isIncompleteGroupActive() {
        return findAnsweringGroup()
                .filter(detail -> detail.spec() != null && isIncompleteSpec(detail.spec()))
                .map(detail -> detail.group().status())
                .filter(status -> status.state() == CustodyState.ACTIVE)
                .isPresent();
    }

    private boolean isIncompleteSpec(GroupSpec spec) {
        return importId.equals(spec.labels().get(LABEL_KEY));
    }

    private boolean areWritesDelayed() {
        return findAnsweringGroup()
                .map(detail -> detail.group().status())
                .filter(status -> status.writeRestriction() != WriteRestriction.NONE)
                .isPresent();
    }
}
