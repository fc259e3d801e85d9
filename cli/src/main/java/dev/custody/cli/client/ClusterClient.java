package dev.custody.cli.client;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.PairRequest;
import dev.custody.api.model.RegionView;
import dev.custody.config.YamlFiles;
import dev.custody.model.NameLists;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Both regions. A query goes to both at once and succeeds if either answers. {@link JobRunner}, {@link GroupWaiter},
 * {@link GroupApplier} and {@link BackupExporter} build the longer operations on it. Thread-safe.
 */
public final class ClusterClient {
    /**
     * The selected groups, sorted by name, and the responses that they were merged from.
     *
     * @param uncertainNames the groups that are included only because a primary did not answer
     */
    public record GroupListing(
            List<MergedGroup> groups, RegionResponses<GroupList> source, Set<String> uncertainNames) {
        public List<String> listCertainNames() {
            return groups.stream()
                    .map(MergedGroup::name)
                    .filter(name -> !uncertainNames.contains(name))
                    .toList();
        }
    }

    /** A takeover must not wait long for a lost region. */
    private static final Duration SECOND_ANSWER_TIMEOUT = Duration.ofSeconds(2);

    private final Map<String, ApiClient> regions = new LinkedHashMap<>();

    /** The queries of {@link #checkPairing}, by region name. */
    private final Map<String, CompletableFuture<RegionView>> pairingQueries = new ConcurrentHashMap<>();

    /** Why each region has not answered its latest query. The restricted copies of a client share it. */
    private final Map<String, String> silenceByRegion;

    public ClusterClient(List<ApiClient> regionClients) {
        this(regionClients, new ConcurrentHashMap<>());
    }

    private ClusterClient(List<ApiClient> regionClients, Map<String, String> silenceByRegion) {
        this.silenceByRegion = silenceByRegion;
        regionClients.forEach(client -> regions.put(client.getRegionName(), client));
    }

    /** Reads a {@link ClientConfiguration} file. It contacts no node. */
    public static ClusterClient createFromFile(Path configurationFile) {
        return createFromFile(configurationFile, null, new Deadline(null));
    }

    /** The audit trail records the client's changes under {@code requestId}, unless they carry their own. */
    public static ClusterClient createFromFile(
            Path configurationFile, @Nullable String requestId, Deadline commandDeadline) {
        List<ApiClient> clients = new ArrayList<>();
        PairingCheck pairingCheck = new PairingCheck();
        YamlFiles.read(configurationFile, ClientConfiguration.class)
                .regions()
                .forEach((name, region) -> clients.add(new ApiClient(
                        name,
                        region.endpoints(),
                        region.readAccess(configurationFile, requestId),
                        commandDeadline,
                        pairingCheck)));
        return new ClusterClient(clients);
    }

    public List<String> listRegionNames() {
        return List.copyOf(regions.keySet());
    }

    public List<ApiClient> listRegions() {
        return List.copyOf(regions.values());
    }

    public ApiClient getRegion(String regionName) {
        ApiClient client = regions.get(regionName);
        if (client == null) {
            throw new IllegalArgumentException("region \"%s\" is unknown, expected %s"
                    .formatted(regionName, String.join(" or ", regions.keySet())));
        }
        return client;
    }

    public ApiClient getPeerOf(String regionName) {
        String knownName = getRegion(regionName).getRegionName();
        return regions.values().stream()
                .filter(client -> !client.getRegionName().equals(knownName))
                .findFirst()
                .orElseThrow();
    }

    /** Returns a client that asks only {@code regionName}, or this one if that is null. */
    public ClusterClient restrictToRegion(@Nullable String regionName) {
        return regionName == null ? this : new ClusterClient(List.of(getRegion(regionName)), silenceByRegion);
    }

    /** Returns a client for a follow-up that should not wait again for a region that did not answer. */
    public ClusterClient restrictToAnsweredRegions(RegionResponses<?> responses) {
        return new ClusterClient(
                responses.responses().keySet().stream().map(this::getRegion).toList(), silenceByRegion);
    }

    /**
     * Throws if both regions answer and are not paired with each other. A query of both regions checks that by itself,
     * but a change may otherwise contact only one. Any other failure is left to the requests that follow.
     */
    public void checkPairing() {
        regions.forEach((name, client) ->
                pairingQueries.put(name, CompletableFuture.supplyAsync(client::getRegion, BackgroundTasks.EXECUTOR)));
        Collection<CompletableFuture<RegionView>> views = pairingQueries.values();
        CompletableFuture<?> end =
                CompletableFuture.allOf(views.toArray(CompletableFuture[]::new)).exceptionally(_ -> null);
        for (CompletableFuture<RegionView> view : views) {
            var _ = view.thenRun(() -> {
                var _ = end.completeOnTimeout(null, SECOND_ANSWER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            });
        }
        var _ = BackgroundTasks.awaitResult(end);
        for (CompletableFuture<RegionView> view : views) {
            if (view.isCompletedExceptionally()
                    && view.exceptionNow() instanceof PairingCheck.MismatchException mismatch) {
                throw mismatch;
            }
        }
    }

    /** Returns whether the region has answered {@link #checkPairing} by now. A remedy does not wait again for one that has not. */
    public boolean hasRegionAnswered(String regionName) {
        CompletableFuture<RegionView> query = pairingQueries.get(regionName);
        return query != null && query.state() == Future.State.SUCCESS;
    }

    /** Throws an {@link ApiException} if a region responds with an error, or if none answers. */
    public <T> RegionResponses<T> queryRegions(Function<ApiClient, T> query) {
        Map<String, Future<T>> tasks = new LinkedHashMap<>();
        regions.forEach((name, client) -> tasks.put(name, BackgroundTasks.EXECUTOR.submit(() -> query.apply(client))));
        Map<String, T> responses = new LinkedHashMap<>();
        Map<String, String> failures = new LinkedHashMap<>();
        tasks.forEach((name, task) -> {
            try {
                responses.put(name, BackgroundTasks.awaitResult(task));
            } catch (ApiException exception) {
                if (!exception.isUnavailable()) {
                    throw exception;
                }
                failures.put(name, String.valueOf(exception.getMessage()));
            }
        });
        if (responses.isEmpty()) {
            throw new ApiException(ApiError.Code.UNAVAILABLE, String.join("; ", failures.values()));
        }
        silenceByRegion.keySet().removeAll(responses.keySet());
        failures.forEach(silenceByRegion::putIfAbsent);
        return new RegionResponses<>(listRegionNames(), responses, failures);
    }

    /** Returns a message for each region that the latest {@link #queryRegions} has left out. */
    public List<String> listSilences() {
        return List.copyOf(silenceByRegion.values());
    }

    /** Returns the responses of the regions that hold {@code subject}, and throws if none does. */
    public <T> RegionResponses<T> findInRegions(String subject, Function<ApiClient, Optional<T>> query) {
        RegionResponses<Optional<T>> answers = queryRegions(query);
        Map<String, T> found = new LinkedHashMap<>();
        answers.responses().forEach((name, answer) -> answer.ifPresent(value -> found.put(name, value)));
        if (found.isEmpty()) {
            throw answers.createNotFoundError(ApiError.Code.NOT_FOUND, subject);
        }
        return new RegionResponses<>(answers.regionNames(), found, answers.failures());
    }

    /** Like {@link #queryGroups}, but an unknown name or an empty match is an error. */
    public GroupListing selectGroups(GroupSelection selection) {
        GroupListing listing = queryGroups(selection);
        Set<String> knownNames = listing.source().responses().values().stream()
                .flatMap(list -> list.groups().stream())
                .map(GroupView::name)
                .collect(Collectors.toSet());
        List<String> unknownNames = selection.names().stream()
                .filter(name -> !knownNames.contains(name))
                .toList();
        if (!unknownNames.isEmpty()) {
            throw listing.source()
                    .createNotFoundError(
                            ApiError.Code.UNKNOWN_GROUP, "group " + NameLists.abbreviateNames(unknownNames));
        }
        if (listing.groups().isEmpty()) {
            throw new ApiException(
                    ApiError.Code.EMPTY_SELECTION, "no group matches the selection" + selection.formatSelectorHint());
        }
        return listing;
    }

    /**
     * Returns the groups that match in either region. The labels and the flag are matched here, because a group that
     * matches in one region must be shown with its state in both. A group that is unavailable in either region may match
     * there, so it is included.
     */
    public GroupListing queryGroups(GroupSelection selection) {
        GroupSelection candidates =
                selection.names().isEmpty() ? GroupSelection.ALL : GroupSelection.selectNames(selection.names());
        RegionResponses<GroupList> source = queryRegions(client -> client.queryGroups(candidates));
        Map<String, Map<String, @Nullable GroupView>> viewsByGroup = new TreeMap<>();
        source.responses()
                .forEach((regionName, list) -> list.groups()
                        .forEach(view -> viewsByGroup
                                .computeIfAbsent(view.name(), _ -> createEmptyViews())
                                .put(regionName, view)));
        List<MergedGroup> groups = new ArrayList<>();
        Set<String> uncertainNames = new HashSet<>();
        viewsByGroup.forEach((name, views) -> {
            boolean isMatch = isKnownMatch(selection, views.values());
            if (isMatch || views.values().stream().anyMatch(view -> view != null && view.status() == null)) {
                groups.add(MergedGroup.mergeViews(name, views));
                if (!isMatch) {
                    uncertainNames.add(name);
                }
            }
        });
        return new GroupListing(groups, source, uncertainNames);
    }

    /** Lists the copies in the regions that answer, in the order of {@link BackupView#PREFERRED_FIRST}. Throws if there is none. */
    public List<BackupView> listBackupCopies(String backupId) {
        return findInRegions("backup " + backupId, client -> client.findBackup(backupId)).responses().values().stream()
                .sorted(BackupView.PREFERRED_FIRST)
                .toList();
    }

    /** Returns the fork of the preferred copy that has one. Throws the reason if none has. */
    public BackupView getFork(String backupId) {
        List<BackupView> copies = listBackupCopies(backupId);
        BackupView copy = copies.stream()
                .filter(candidate -> candidate.forkId() != null)
                .findFirst()
                .orElse(copies.getFirst());
        return getRegion(copy.storedIn()).getFork(backupId);
    }

    /** Introduces each region to the other. Repeating it, also after a failure halfway, is harmless. */
    public List<RegionView> pairRegions() {
        // A region that is already paired goes first: if it refuses, the other stays unpaired.
        List<RegionView> views = describeRegions().stream()
                .sorted(Comparator.comparing(view -> view.peerRegion() == null))
                .toList();
        RegionView first = views.getFirst();
        RegionView second = views.getLast();
        return List.of(
                getRegion(first.name()).pairRegion(PairRequest.describePeer(second)),
                getRegion(second.name()).pairRegion(PairRequest.describePeer(first)));
    }

    /** Needs an answer from both regions. */
    public List<RegionView> describeRegions() {
        return regions.values().stream().map(ApiClient::getRegion).toList();
    }

    private Map<String, @Nullable GroupView> createEmptyViews() {
        Map<String, @Nullable GroupView> views = new LinkedHashMap<>();
        regions.keySet().forEach(regionName -> views.put(regionName, null));
        return views;
    }

    private static boolean isKnownMatch(GroupSelection selection, Collection<@Nullable GroupView> views) {
        return (!selection.split() && selection.selector().isEmpty())
                || views.stream()
                        .filter(Objects::nonNull)
                        .map(GroupView::status)
                        .anyMatch(status ->
                                status != null && selection.matchesGroup(status.splitBrainRisk(), status.labels()));
    }
}
