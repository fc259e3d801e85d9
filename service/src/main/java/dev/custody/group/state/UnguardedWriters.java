package dev.custody.group.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.UnguardedWriter;
import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connections that have attached to {@code GROUP/DISK}, and whose clients have not sent DISC. Such a client may
 * reconnect at any time, also after a restart of its node, and write its cached state onto whatever the disk then holds.
 * Its entry becomes stale when the disks' content is replaced, and {@code GROUP/DISK} refuses writes while one is.
 */
public final class UnguardedWriters {
    private static final int MAX_WRITER_COUNT = 1024;
    private static final String DROPPED_WRITERS = "clients beyond the newest " + MAX_WRITER_COUNT;

    /** By connection ID, oldest first. */
    @Stored("descriptions")
    private final Map<Long, String> descriptions = new LinkedHashMap<>();

    /** Whether a writer was dropped at {@link #MAX_WRITER_COUNT}, so that its end can no longer be known. */
    @Stored("isIncomplete")
    private boolean isIncomplete;

    /** Whether the region was replaced or restored from old media since the last clear. */
    @Stored("hasLostWriters")
    private boolean hasLostWriters;

    /** Releases before 0.3.0 logged no clients, so the last writer of any other disk that has had one is unknown. */
    @Stored("trackedDiskNumbers")
    private final Set<Integer> trackedDiskNumbers = new TreeSet<>();

    /** Whether an operator has confirmed that those unknown clients have stopped. */
    @Stored("isCleared")
    private boolean isCleared;

    @Stored("staleConnectionIds")
    private final Set<Long> staleConnectionIds = new TreeSet<>();

    /** Describes the stale clients whose connections are unknown. */
    @Stored("staleUnknownWriters")
    private final Set<String> staleUnknownWriters = new TreeSet<>();

    /** False until this release has added or marked an entry. */
    @Stored("isStalenessTracked")
    private boolean isStalenessTracked;

    @Stored("loggedRecoveryTerm")
    private long loggedRecoveryTerm;

    /** The recovery term when an operator last cleared the entries. */
    @Stored("clearedRecoveryTerm")
    private long clearedRecoveryTerm;

    /** The clients of {@code GROUP/DISK} that the peer last reported to this standby. One address may lead to both regions. */
    @Stored("reportedPeerClients")
    private @Nullable String reportedPeerClients;

    /** Those of a takeover that may have lost their writes, until the peer lists no client or an operator clears them. */
    @Stored("stalePeerClients")
    private @Nullable String stalePeerClients;

    /** When each client closed its connection without DISC. Null before the first has. */
    @Stored("abortMillisByConnectionId")
    private @Nullable Map<Long, Long> abortMillisByConnectionId;

    /** The entries that precede a connection of the same host which has written their disk and sent DISC. Null before the first. */
    @Stored("supersededConnectionIds")
    private @Nullable Set<Long> supersededConnectionIds;

    public @Nullable String findReportedPeerClients() {
        return reportedPeerClients;
    }

    public boolean hasStalePeerClients() {
        return stalePeerClients != null;
    }

    /**
     * Lists the clients that could reach the peer region through the address that they use for this one, and find older content
     * there than they have seen. One that closed its connection before {@code mirroredUntilMillis} cannot, unless it is stale.
     */
    public List<String> listNetworkClients(long mirroredUntilMillis) {
        return Stream.concat(
                        streamNetworkConnectionIds(mirroredUntilMillis).map(this::getDescription),
                        isIncomplete ? Stream.of(DROPPED_WRITERS) : Stream.empty())
                .toList();
    }

    /** Lists the IP addresses of {@link #listNetworkClients}, sorted. */
    public List<String> listClientHosts(long mirroredUntilMillis) {
        return listHosts(streamNetworkConnectionIds(mirroredUntilMillis));
    }

    /** Lists the hosts that a split does not fence, because a client of this region may be connected from there, or about to reconnect. */
    public List<String> listExemptHosts() {
        return listHosts(streamNetworkConnectionIds(Long.MAX_VALUE).filter(id -> !isSuperseded(id)));
    }

    List<String> listHostsOfDisk(String diskName, LongPredicate isOmitted) {
        String suffix = UnguardedWriter.formatDiskSuffix(diskName);
        return listHosts(streamNetworkConnectionIds(Long.MIN_VALUE)
                .filter(id -> !isOmitted.test(id) && getDescription(id).endsWith(suffix)));
    }

    /** Lists the earlier entries with the host and the disk of {@code connectionId} that are not superseded yet. */
    public List<Long> listPredecessorIds(long connectionId) {
        if (!containsNetworkWriter(connectionId)) {
            return List.of();
        }
        String hostAndDisk = UnguardedWriter.removePort(getDescription(connectionId));
        return descriptions.keySet().stream()
                .takeWhile(id -> id != connectionId)
                .filter(id -> !isSuperseded(id)
                        && UnguardedWriter.removePort(getDescription(id)).equals(hostAndDisk))
                .toList();
    }

    private boolean isSuperseded(long connectionId) {
        return supersededConnectionIds != null && supersededConnectionIds.contains(connectionId);
    }

    public List<String> listStaleClientHosts() {
        return listHosts(staleConnectionIds.stream().filter(this::containsNetworkWriter));
    }

    private List<String> listHosts(Stream<Long> connectionIds) {
        return connectionIds
                .map(this::getDescription)
                .flatMap(UnguardedWriter::parseHost)
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<Long> streamNetworkConnectionIds(long mirroredUntilMillis) {
        Map<Long, Long> abortMillis = requireNonNullElse(abortMillisByConnectionId, Map.of());
        return descriptions.keySet().stream()
                .filter(id -> staleConnectionIds.contains(id)
                        || abortMillis.getOrDefault(id, Long.MAX_VALUE) >= mirroredUntilMillis)
                .filter(this::containsNetworkWriter);
    }

    void recordTakeover(@Nullable String peerClients) {
        reportedPeerClients = null;
        if (peerClients != null) {
            stalePeerClients = peerClients;
        }
    }

    /** The peer has lost its list, so only an operator can tell that those clients have stopped. */
    void recordPeerRollback() {
        Stream.of(stalePeerClients, reportedPeerClients)
                .filter(Objects::nonNull)
                .forEach(staleUnknownWriters::add);
        stalePeerClients = null;
        reportedPeerClients = null;
    }

    public long getLoggedRecoveryTerm() {
        return loggedRecoveryTerm;
    }

    boolean isStalenessTracked() {
        return isStalenessTracked;
    }

    public String getDescription(long connectionId) {
        return requireNonNull(descriptions.get(connectionId));
    }

    public boolean isEmpty() {
        return descriptions.isEmpty();
    }

    public boolean containsWriter(long connectionId) {
        return descriptions.containsKey(connectionId);
    }

    public boolean containsNetworkWriter(long connectionId) {
        String description = descriptions.get(connectionId);
        return description != null && !UnguardedWriter.isLocal(description);
    }

    public boolean isWriterStale(long connectionId) {
        return staleConnectionIds.contains(connectionId);
    }

    /** Returns whether a client of {@code diskName} may still have an entry. */
    public boolean hasWriterOf(String diskName) {
        String suffix = UnguardedWriter.formatDiskSuffix(diskName);
        return isIncomplete || descriptions.values().stream().anyMatch(description -> description.endsWith(suffix));
    }

    /** Returns whether a client that has cached other content could use the export name of {@code attachment}. */
    public boolean refusesWrites(Attachment attachment) {
        if (attachment.server() == null && stalePeerClients != null) {
            return true;
        }
        Attachment.ServerIdentity server = attachment.server();
        if (server == null) {
            return !staleConnectionIds.isEmpty()
                    || !staleUnknownWriters.isEmpty()
                    || isRecoveryUncleared(attachment.recoveryTerm());
        }
        return server.instanceId() == null && isRecoveryUncleared(attachment.recoveryTerm());
    }

    /** A recovery that loses entries keeps the epoch, and may lose the entries of clients too. */
    public boolean isRecoveryUncleared(long recoveryTerm) {
        return recoveryTerm > clearedRecoveryTerm;
    }

    List<Long> listCurrentConnectionIds() {
        return descriptions.keySet().stream()
                .filter(id -> !staleConnectionIds.contains(id))
                .toList();
    }

    List<String> listStaleWriters(long recoveryTerm) {
        List<String> result = new ArrayList<>();
        if (isRecoveryUncleared(recoveryTerm)) {
            result.add("any unmanaged client from before the recovery with data loss, also with @EPOCH");
        }
        descriptions.keySet().stream()
                .filter(staleConnectionIds::contains)
                .map(descriptions::get)
                .forEach(result::add);
        result.addAll(staleUnknownWriters);
        if (stalePeerClients != null) {
            result.add(stalePeerClients);
        }
        return result;
    }

    /** {@code writtenDiskNumbers} are the disks that have had a writer session. */
    List<String> listCurrentWriters(Set<Integer> writtenDiskNumbers, @Nullable Layout layout) {
        return Stream.concat(
                        listCurrentConnectionIds().stream().map(descriptions::get),
                        listUnknownWriters(writtenDiskNumbers, layout).stream()
                                .filter(writer -> !staleUnknownWriters.contains(writer)))
                .toList();
    }

    private List<String> listUnknownWriters(Set<Integer> writtenDiskNumbers, @Nullable Layout layout) {
        List<String> result = new ArrayList<>();
        if (isIncomplete) {
            result.add(DROPPED_WRITERS);
        }
        if (hasLostWriters && layout != null && mayHaveUnmanagedClients(layout.spec())) {
            result.add("any client from before this region lost its data");
        }
        if (!isCleared
                && writtenDiskNumbers.stream()
                        .anyMatch(diskNumber ->
                                !trackedDiskNumbers.contains(diskNumber) && !isExempt(diskNumber, layout))) {
            result.add("any client from before the upgrade to 0.3.0");
        }
        return result;
    }

    private static boolean mayHaveUnmanagedClients(GroupSpec spec) {
        return spec.describesDeletedGroup() || spec.servers().stream().anyMatch(server -> server.driver() == null);
    }

    /** A managed server has always had an epoch in its export name, and a drill's data is disposable. */
    private static boolean isExempt(int diskNumber, @Nullable Layout layout) {
        return layout != null
                && (layout.isManagedDisk(diskNumber)
                        || Names.isDrillName(layout.spec().name()));
    }

    void recordTrackedSession(int diskNumber) {
        trackedDiskNumbers.add(diskNumber);
    }

    void apply(
            GroupCommand.UnguardedWriterCommand command,
            RequestTable requests,
            Set<Integer> writtenDiskNumbers,
            @Nullable Layout layout) {
        switch (command) {
            case GroupCommand.AddUnguardedWriter addition -> {
                if (Boolean.TRUE.equals(addition.areEarlierWritersStale())) {
                    markWritersStale(writtenDiskNumbers, layout);
                }
                isStalenessTracked |= addition.areEarlierWritersStale() != null;
                addWriter(addition.connectionId(), addition.description());
            }
            case GroupCommand.RecordLossyRecovery(long term) -> loggedRecoveryTerm = term;
            case GroupCommand.RemoveUnguardedWriter(long connectionId) -> {
                descriptions.remove(connectionId);
                staleConnectionIds.remove(connectionId);
            }
            case GroupCommand.RecordAbortedWriter(long connectionId, long timeMillis) -> {
                Map<Long, Long> abortMillis = new TreeMap<>(requireNonNullElse(abortMillisByConnectionId, Map.of()));
                abortMillis.keySet().retainAll(descriptions.keySet());
                abortMillis.put(connectionId, timeMillis);
                abortMillisByConnectionId = abortMillis;
            }
            case GroupCommand.RecordSupersededWriters(List<Long> connectionIds) -> {
                Set<Long> supersededIds = new TreeSet<>(requireNonNullElse(supersededConnectionIds, Set.of()));
                supersededIds.addAll(connectionIds);
                supersededIds.retainAll(descriptions.keySet());
                supersededConnectionIds = supersededIds;
            }
            case GroupCommand.RecordPeerClients(String description) -> {
                reportedPeerClients = description;
                if (description == null) {
                    stalePeerClients = null;
                }
            }
            case GroupCommand.RecordLostWriters _ -> hasLostWriters = true;
            case GroupCommand.MarkWritersStale _ -> markWritersStale(writtenDiskNumbers, layout);
            case GroupCommand.ClearUnguardedWriters clear -> {
                if (clear.request() != null) {
                    requests.putEntry(clear.request());
                }
                descriptions
                        .keySet()
                        .retainAll(Set.copyOf(requireNonNullElse(clear.keptConnectionIds(), List.<Long>of())));
                staleConnectionIds.clear();
                staleUnknownWriters.clear();
                stalePeerClients = null;
                clearedRecoveryTerm = clear.recoveryTerm();
                isIncomplete = false;
                hasLostWriters = false;
                isCleared = true;
            }
        }
    }

    private void markWritersStale(Set<Integer> writtenDiskNumbers, @Nullable Layout layout) {
        staleConnectionIds.addAll(descriptions.keySet());
        staleUnknownWriters.addAll(listUnknownWriters(writtenDiskNumbers, layout));
        isStalenessTracked = true;
    }

    private void addWriter(long connectionId, String description) {
        descriptions.put(connectionId, description);
        if (descriptions.size() > MAX_WRITER_COUNT) {
            Long oldestId = descriptions.keySet().iterator().next();
            descriptions.remove(oldestId);
            isIncomplete = true;
            if (staleConnectionIds.remove(oldestId)) {
                staleUnknownWriters.add(DROPPED_WRITERS);
            }
        }
    }
}
