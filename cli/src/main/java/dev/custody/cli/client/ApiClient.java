package dev.custody.cli.client;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.AttachmentList;
import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.DigestRequest;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupDiff;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobPriorityRequest;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.NodeList;
import dev.custody.api.model.PairRequest;
import dev.custody.api.model.PinRequest;
import dev.custody.api.model.PinnedSnapshot;
import dev.custody.api.model.RangeDigest;
import dev.custody.api.model.RegionStatus;
import dev.custody.api.model.RegionView;
import dev.custody.api.model.ServerList;
import dev.custody.api.model.WitnessChange;
import dev.custody.model.Backup;
import dev.custody.model.Names;
import dev.custody.model.ServerLogs;
import dev.custody.model.WitnessStatus;
import dev.custody.security.NbdUrls;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP API of one region. Methods block, and throw {@link ApiException}. Thread-safe. */
public final class ApiClient {
    /** Only an upper bound: {@link EndpointPool} detects a frozen node within seconds. A diff reads all diverged data. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofHours(1);

    private static final Duration STREAM_READ_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(250);

    private static final long MIN_CONFLICT_DELAY_MILLIS = 20;
    private static final long MAX_CONFLICT_DELAY_MILLIS = 2_000;

    private final String regionName;
    private final EndpointPool endpoints;
    private final RegionAccess access;
    private final Deadline commandDeadline;
    private final PairingCheck pairingCheck;

    public ApiClient(String regionName, List<URI> endpointUrls, String token) {
        this(regionName, endpointUrls, new RegionAccess(RegionAccess.wrapToken(token), null, null, null));
    }

    public ApiClient(String regionName, List<URI> endpointUrls, RegionAccess access) {
        this(regionName, endpointUrls, access, new Deadline(null), new PairingCheck());
    }

    /** After {@code commandDeadline}, a request to a region without a ZooKeeper quorum is not repeated. */
    ApiClient(
            String regionName,
            List<URI> endpointUrls,
            RegionAccess access,
            Deadline commandDeadline,
            PairingCheck pairingCheck) {
        this.commandDeadline = commandDeadline;
        this.pairingCheck = pairingCheck;
        this.regionName = regionName;
        this.access = access;
        this.endpoints = new EndpointPool(
                regionName,
                endpointUrls.stream().map(url -> new NodeEndpoint(url, access)).toList(),
                pairingCheck,
                commandDeadline);
    }

    public @Nullable LoginFile findLoginFile() {
        return access.tokens() instanceof LoginFile file ? file : null;
    }

    /** For the routes of single sign-on, which a node serves without a quorum. A null {@code body} sends a GET. */
    public <T> T callOnAnyStartedNode(String path, @Nullable Object body, Class<T> responseType) {
        return endpoints.runOnNodesInTurn(
                endpoint -> endpoint.sendRequest(path, body, responseType, Duration.ofSeconds(15)));
    }

    public String getRegionName() {
        return regionName;
    }

    /** Returns null unless the latest answer came from a node without a ZooKeeper quorum. */
    public @Nullable String findStaleCacheWarning() {
        return endpoints.findStaleCacheWarning();
    }

    /** Returns whether the region has answered a change with the result of an earlier attempt. */
    public boolean hasAnsweredRepeat() {
        return endpoints.hasAnsweredRepeat();
    }

    /** Accepts a peer that is not paired with this region, for the command that repairs the pairing. */
    public void skipPairingCheck() {
        pairingCheck.disableCheck();
    }

    /** For a caller, such as a benchmark, that reads only the fields that earlier releases send too. */
    public void acceptEarlierReleases() {
        endpoints.acceptEarlierReleases();
    }

    /** Returns a client that asks only the node at {@code endpointUrl}. */
    public ApiClient restrictToEndpoint(URI endpointUrl) {
        return new ApiClient(regionName, List.of(endpointUrl), access, commandDeadline, new PairingCheck());
    }

    /** Returns whether the node at {@code endpointUrl} answers that it is ready. */
    public boolean isReady(URI endpointUrl) {
        return new NodeEndpoint(endpointUrl, access).probeHealth() == NodeEndpoint.Health.READY;
    }

    /** Returns the node's NBD URL, which for TLS names this client's credentials. */
    public URI resolveNbdUrl(NodeList.NodeView node) {
        URI url = URI.create(node.nbdUrl());
        return url.getScheme().equals("nbds") && access.nbdTlsDirectory() != null
                ? NbdUrls.createServerUrl(url.getRawAuthority(), access.nbdTlsDirectory())
                : url;
    }

    /** Returns the NBD URL of the live storage node at {@code nodeIndex}, modulo their count. */
    public URI chooseGateway(int nodeIndex) {
        List<NodeList.NodeView> nodes = listNodes().nodes().stream()
                .filter(node -> node.live() && node.storage())
                .toList();
        if (nodes.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.UNAVAILABLE, "region %s lists no live storage node".formatted(regionName));
        }
        return resolveNbdUrl(nodes.get(Math.floorMod(nodeIndex, nodes.size())));
    }

    String readMetrics(URI endpointUrl) {
        try (InputStream response =
                new NodeEndpoint(endpointUrl, access).openResponse("/metrics", null, STREAM_READ_TIMEOUT)) {
            return new String(response.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new ApiException(ApiError.Code.UNAVAILABLE, endpointUrl + ": " + exception.getMessage());
        }
    }

    public RegionStatus getStatus() {
        return sendRequest("/v1/status", null, RegionStatus.class);
    }

    public RegionView getRegion() {
        return sendRequest("/v1/region", null, RegionView.class);
    }

    /** Returns null for a region that does not answer too, so that the caller's own request reports or retries that. */
    public @Nullable UUID findReplacementId() {
        try {
            return getRegion().replacedBy();
        } catch (ApiException _) {
            return null;
        }
    }

    public RegionView pairRegion(PairRequest request) {
        return sendChange("/v1/region/pair", request, RegionView.class, false);
    }

    public WitnessStatus getWitness() {
        return sendRequest("/v1/witness", null, WitnessStatus.class);
    }

    public WitnessStatus changeWitness(WitnessChange change, boolean dryRun) {
        return sendChange("/v1/witness?dry_run=" + dryRun, change, WitnessStatus.class, dryRun);
    }

    /** Returns the status from before the reset. */
    public WitnessStatus resetWitness(boolean dryRun) {
        return sendChange("/v1/witness/reset?dry_run=" + dryRun, Map.of(), WitnessStatus.class, dryRun);
    }

    public NodeList listNodes() {
        return sendRequest("/v1/nodes", null, NodeList.class);
    }

    public ApplyResult applyGroups(GroupFile file, boolean dryRun) {
        return applyGroups(new ApplyRequest(file.groups(), null), dryRun, false, false);
    }

    public ApplyResult applyGroups(ApplyRequest request, boolean dryRun, boolean force, boolean removesDisks) {
        return sendChange(
                "/v1/groups/apply?dry_run=" + dryRun + (force ? "&force=true" : "")
                        + (removesDisks ? "&remove_disks=true" : ""),
                request,
                ApplyResult.class,
                dryRun);
    }

    /** Omits the groups that this region does not know. */
    public GroupList queryGroups(GroupSelection selection) {
        return sendRequest("/v1/groups/query?ignore_missing=true", selection, GroupList.class);
    }

    public GroupList listDrills() {
        return sendRequest("/v1/drills", null, GroupList.class);
    }

    /** A null {@code groupName} selects all groups. */
    public ServerLogs readServerLogs(String groupName, String serverName) {
        String path = "/v1/groups/%s/servers/%s/logs"
                .formatted(Names.checkName("group", groupName), Names.checkName("server", serverName));
        return sendRequest(path, Map.of(), ServerLogs.class);
    }

    public ServerList listServers(@Nullable String groupName) {
        String query = groupName == null ? "" : "?group=" + Names.checkName("group", groupName);
        return sendRequest("/v1/servers" + query, null, ServerList.class);
    }

    public AttachmentList listAttachments(@Nullable String groupName) {
        String query = groupName == null ? "" : "?group=" + Names.checkName("group", groupName);
        return sendRequest("/v1/attachments" + query, null, AttachmentList.class);
    }

    public Optional<GroupDetail> findGroup(String groupName) {
        return findResource(formatGroupPath(groupName), GroupDetail.class);
    }

    public Optional<GroupHistory> findHistory(String groupName) {
        return findResource(formatGroupPath(groupName) + "/history", GroupHistory.class);
    }

    public Optional<GroupDiff> findDiff(String groupName) {
        return findResource(formatGroupPath(groupName) + "/diff", GroupDiff.class);
    }

    /** Omits the groups that this region does not know. */
    public BackupList queryBackups(GroupSelection selection) {
        return queryBackups(selection, null, false, null);
    }

    public BackupList queryBackups(
            GroupSelection selection, @Nullable String createdBy, boolean onlyEmpty, Backup.@Nullable Cause cause) {
        return sendRequest(
                "/v1/backups/query?ignore_missing=true" + (onlyEmpty ? "&empty=true" : "")
                        + (cause == null ? "" : "&cause=" + cause.name().toLowerCase(Locale.ROOT))
                        + (createdBy == null ? "" : "&created_by=" + Names.checkId("request", createdBy)),
                selection,
                BackupList.class);
    }

    public PinnedSnapshot pinSnapshot(String groupName, @Nullable UUID snapshot) {
        return sendRequest(formatGroupPath(groupName) + "/pins", new PinRequest(snapshot), PinnedSnapshot.class);
    }

    public RangeDigest digestRange(String groupName, DigestRequest request) {
        return sendRequest(formatGroupPath(groupName) + "/digest", request, RangeDigest.class);
    }

    public Optional<BackupView> findBackup(String backupId) {
        return findResource(formatBackupPath(backupId), BackupView.class);
    }

    /** Throws the reason if this region's copy of the backup has no fork. */
    public BackupView getFork(String backupId) {
        return sendRequest(formatBackupPath(Names.formatForkId(backupId)), null, BackupView.class);
    }

    BackupChanges listBackupChanges(String backupId, @Nullable String sinceId, String diskName, long offset) {
        return sendRequest(formatDiskPath(backupId, sinceId, diskName, "changes", offset), null, BackupChanges.class);
    }

    public JobView submitJob(JobRequest request) {
        return sendChange("/v1/jobs", request, JobView.class, request.dryRun());
    }

    public JobList listJobs(int limit) {
        return retryDuringElection(() -> sendRequest("/v1/jobs?limit=" + limit, null, JobList.class));
    }

    public Optional<JobView> findJob(String requestId) {
        return retryDuringElection(() -> findResource(formatJobPath(requestId), JobView.class));
    }

    /** Like {@link #findJob}, but cancels a job that is not stored, so that a paused node cannot store it later. */
    public Optional<JobView> findOrFenceJob(String requestId) {
        return findJob(requestId).or(() -> findResponse(() -> cancelJob(requestId)));
    }

    /** Returns why the region lacks the job, if it had it and has deleted it. */
    Optional<String> findJobExpiry(String requestId) {
        try {
            sendRequest(formatJobPath(requestId), null, JobView.class);
        } catch (ApiException exception) {
            if (exception.getCode() == ApiError.Code.EXPIRED_JOB) {
                return Optional.ofNullable(exception.getMessage());
            }
            if (exception.getCode() != ApiError.Code.UNKNOWN_JOB) {
                throw exception;
            }
        }
        return Optional.empty();
    }

    /** Returns the job once it is finished, or after {@code maxWait}. */
    public JobView pollJob(String requestId, Duration maxWait) {
        return sendRequest(
                formatJobPath(requestId) + "?wait_seconds=" + maxWait.toMillis() / 1000.0, null, JobView.class);
    }

    public JobProgress getJobProgress(String requestId) {
        return sendRequest(formatJobPath(requestId) + "/progress", null, JobProgress.class);
    }

    public JobProgress setJobPriority(String requestId, JobPriorityRequest request, boolean dryRun) {
        String path = formatJobPath(requestId) + "/priority?dry_run=" + dryRun;
        return retryDuringElection(() -> sendChange(path, request, JobProgress.class, dryRun));
    }

    public JobView cancelJob(String requestId) {
        return retryDuringElection(
                () -> sendChange(formatJobPath(requestId) + "/cancel", Map.of(), JobView.class, false));
    }

    /** Opens the sparse stream of a backup's disk, from {@code offset} on. With {@code sinceId}, it is an increment. */
    InputStream openBackupDisk(String backupId, @Nullable String sinceId, String diskName, long offset) {
        String path = formatDiskPath(backupId, sinceId, diskName, "content", offset) + "&skip_lost=true";
        return endpoints.runOnAnyNode(node -> node.openDownload(path, STREAM_READ_TIMEOUT));
    }

    boolean hasLiveNode() {
        return endpoints.hasLiveNode();
    }

    /** Call it when a stream has failed, so that the next request does not return to a frozen node. */
    void deselectEndpoint() {
        endpoints.deselectEndpoint();
    }

    /** Jobs live in ZooKeeper, which is unavailable on every node for a few seconds after its leader fails. */
    private <T> T retryDuringElection(Supplier<T> request) {
        Deadline deadline = commandDeadline.limitTo(ELECTION_TIMEOUT);
        while (true) {
            try {
                return request.get();
            } catch (ApiException exception) {
                if (!exception.isTransient() || deadline.hasExpired() || !endpoints.hasLiveNode()) {
                    throw exception;
                }
            }
            deadline.sleepFor(ELECTION_POLL_INTERVAL);
        }
    }

    private <T> Optional<T> findResource(String path, Class<T> responseType) {
        return findResponse(() -> sendRequest(path, null, responseType));
    }

    private static <T> Optional<T> findResponse(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (ApiException exception) {
            if (exception.getCode() == ApiError.Code.UNKNOWN_GROUP
                    || exception.getCode() == ApiError.Code.UNKNOWN_BACKUP
                    || exception.getCode() == ApiError.Code.UNKNOWN_JOB
                    || exception.getCode() == ApiError.Code.EXPIRED_JOB) {
                return Optional.empty();
            }
            throw exception;
        }
    }

    /** For a request that a node serves before it is ready, and that names the region in its body. */
    <T> T sendRequestToStartingNode(String path, Object body, Class<T> responseType) {
        return endpoints.runOnNodesInTurn(node -> node.sendRequest(path, body, responseType, STREAM_READ_TIMEOUT));
    }

    /** Sends a POST with the JSON of {@code body} or, if that is null, a GET. */
    public <T> T sendRequest(String path, @Nullable Object body, Class<T> responseType) {
        return endpoints.runOnAnyNode(node -> node.sendRequest(path, body, responseType, RESPONSE_TIMEOUT));
    }

    /**
     * Sends a POST that changes something. A copy that a paused node executes after a later change is refused, because
     * its {@link ChangeCount} is outdated. The count is read outside the exchange, which may outlive this call.
     */
    <T> T sendChange(String path, Object body, Class<T> responseType, boolean dryRun) {
        if (dryRun) {
            return sendRequest(path, body, responseType);
        }
        Deadline deadline = commandDeadline.limitTo(OutageRetrier.MAX_OUTAGE);
        for (long delayMillis = MIN_CONFLICT_DELAY_MILLIS;
                ;
                delayMillis = Math.min(2 * delayMillis, MAX_CONFLICT_DELAY_MILLIS)) {
            int changeCount =
                    sendRequest("/v1/change-count", null, ChangeCount.class).changeCount();
            try {
                return endpoints.runOnAnyNode(
                        node -> node.sendChange(path, body, responseType, RESPONSE_TIMEOUT, changeCount));
            } catch (ApiException exception) {
                if (exception.getCode() != ApiError.Code.SUPERSEDED) {
                    throw exception;
                }
            }
            if (deadline.hasExpired()) {
                throw new IncompleteException(
                        "timeout: other changes in region %s preceded each attempt".formatted(regionName));
            }
            deadline.sleepFor(Duration.ofMillis(ThreadLocalRandom.current().nextLong(delayMillis)));
        }
    }

    private static String formatGroupPath(String groupName) {
        return "/v1/groups/" + Names.checkName("group", groupName);
    }

    private static String formatBackupPath(String backupId) {
        return "/v1/backups/" + Names.checkId("backup", backupId);
    }

    private static String formatDiskPath(
            String backupId, @Nullable String sinceId, String diskName, String resource, long offset) {
        return "%s/disks/%s/%s?offset=%s"
                        .formatted(formatBackupPath(backupId), Names.checkName("disk", diskName), resource, offset)
                + (sinceId == null ? "" : "&since=" + Names.checkId("backup", sinceId));
    }

    private static String formatJobPath(String requestId) {
        return "/v1/jobs/" + Names.checkId("request", requestId);
    }
}
