package dev.custody.group.state;

import dev.custody.custody.CustodyRecord;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerWriter;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unmanaged clients of the disks' present content, and those among them that are fenced. A writer is fenced from its
 * server's disks once a client with another identity has written to one, because the cache of the first is then outdated.
 */
public final class ExternalClients {
    private static final int MAX_REPLACED_WRITER_COUNT = 1024;

    /** The connection ID of a writer that a takeover has inherited from the peer region. */
    private static final long PEER_CONNECTION_ID = -1;

    /** {@code epoch} is the region's when the entry was logged. A client with a higher one has started since. */
    public record Writer(
            @Stored("diskNumber") int diskNumber,
            @Stored("connectionId") long connectionId,
            @Stored("identity") String identity,
            @Stored("epoch") long epoch,
            @Stored("timeMillis") long timeMillis,
            @Stored("hasEpoch") boolean hasEpoch,
            @Stored("logIndex") long logIndex) {
        public ExternalClient toClient() {
            return new ExternalClient(connectionId, identity, epoch, false, null);
        }
    }

    @Stored("epochClientDiskNumbers")
    private final Set<Integer> epochClientDiskNumbers = new TreeSet<>();

    /** By disk number, the last connection that has written, until its client sends DISC. */
    @Stored("writers")
    private final Map<Integer, Writer> writers = new TreeMap<>();

    /** Oldest first. */
    @Stored("replacedWriters")
    private final List<Writer> replacedWriters = new ArrayList<>();

    /** The term in which the group last resumed from its disks. */
    @Stored("resumedTerm")
    private long resumedTerm;

    /** The epoch at that time, until the peer or an operator has confirmed that those disks were not old media. */
    @Stored("unconfirmedEpoch")
    private @Nullable Long unconfirmedEpoch;

    @Stored("peerHosts")
    private PeerHosts peerHosts = PeerHosts.NONE;

    /** The hosts that were fenced when the peer lost its entries, so that only an operator can tell that their clients have stopped. */
    @Stored("lostPeerHosts")
    private final Set<String> lostPeerHosts = new TreeSet<>();

    /** The writers that the peer reported while this region was its standby, for as long as it has their entries. */
    @Stored("peerWriters")
    private List<PeerWriter> peerWriters = List.of();

    public List<PeerWriter> getPeerWriters() {
        return peerWriters;
    }

    /** Lists the writers, current and replaced, whose connection has an entry, or whose host has one for their server, in {@code entries}. */
    public List<PeerWriter> listWriters(Layout layout, UnguardedWriters entries) {
        return Stream.concat(writers.values().stream(), replacedWriters.stream())
                .filter(writer -> writer.diskNumber() < layout.diskNames().size()
                        && (entries.containsNetworkWriter(writer.connectionId())
                                || hasEntryOfHost(writer, layout, entries)))
                .flatMap(writer -> Stream.concat(
                        Stream.of(new PeerWriter(
                                layout.diskNames().get(writer.diskNumber()),
                                writer.identity(),
                                !writer.equals(writers.get(writer.diskNumber())))),
                        streamFencedDisks(writer, layout)
                                .map(diskName -> new PeerWriter(diskName, writer.identity(), true))))
                .distinct()
                .toList();
    }

    /** The peer learns of no successor with {@code @EPOCH}, so a replaced writer counts as replaced on all its server's disks. */
    private Stream<String> streamFencedDisks(Writer writer, Layout layout) {
        return writer.equals(writers.get(writer.diskNumber())) ? Stream.empty() : streamServerDisks(writer, layout);
    }

    /** A writer may have reconnected, or followed a failover, and only read since. {@link #listArrivedFencedHosts} has the inherited replaced ones. */
    private boolean hasEntryOfHost(Writer writer, Layout layout, UnguardedWriters entries) {
        return !writer.hasEpoch()
                && (writer.connectionId() != PEER_CONNECTION_ID || writer.equals(writers.get(writer.diskNumber())))
                && streamServerDisks(writer, layout)
                        .flatMap(name -> entries.listHostsOfDisk(name, _ -> false).stream())
                        .anyMatch(writer.toClient()::hasHost);
    }

    private static Stream<String> streamServerDisks(Writer writer, Layout layout) {
        String writtenName = layout.diskNames().get(writer.diskNumber());
        return layout.spec().servers().stream()
                .filter(server -> server.listDiskNames().contains(writtenName))
                .flatMap(server -> server.listDiskNames().stream());
    }

    /** Such a writer may follow its address to the peer's content, until another client has written its disk. Its epoch of 0 fences no {@code @EPOCH}. */
    void inheritPeerWriters(Layout layout, boolean hasPeerContent) {
        for (PeerWriter peerWriter : peerWriters) {
            int diskNumber = layout.diskNames().indexOf(peerWriter.diskName());
            if (diskNumber < 0) {
                continue;
            }
            var writer = new Writer(diskNumber, PEER_CONNECTION_ID, peerWriter.identity(), 0, 0, false, 0);
            if (peerWriter.isReplaced() || !hasPeerContent) {
                addReplacedWriter(writer);
            } else {
                writers.put(diskNumber, writer);
            }
        }
    }

    private void removeInheritedWriters(List<PeerWriter> reported, Layout layout) {
        for (PeerWriter former : peerWriters) {
            if (reported.stream().noneMatch(former::isSameClient)) {
                int diskNumber = layout.diskNames().indexOf(former.diskName());
                removeWriters(writer -> writer.connectionId() == PEER_CONNECTION_ID
                        && writer.diskNumber() == diskNumber
                        && writer.identity().equals(former.identity()));
            }
        }
    }

    private void removeWriters(Predicate<Writer> isRemoved) {
        writers.values().removeIf(isRemoved);
        replacedWriters.removeIf(isRemoved);
    }

    public PeerHosts getPeerHosts() {
        return peerHosts;
    }

    /** Returns whether {@code client} may have followed its address from other content in the peer region. */
    public boolean mayComeFromPeer(ExternalClient client) {
        return client.epoch() == null
                && !(peerHosts.fenced().isEmpty() && lostPeerHosts.isEmpty())
                && streamFencedHosts().anyMatch(client::hasHost);
    }

    /** Lists the hosts of the inherited writers that another client has replaced. */
    public List<String> listReplacedPeerHosts() {
        return peerWriters.stream()
                .filter(peerWriter -> replacedWriters.stream()
                        .anyMatch(writer -> writer.connectionId() == PEER_CONNECTION_ID
                                && writer.identity().equals(peerWriter.identity())))
                .map(PeerWriter::getHost)
                .toList();
    }

    /** Lists the hosts of the peer's clients that are fenced here, and have an entry in {@code entries}. {@link #listWriters} omits them. */
    public List<String> listArrivedFencedHosts(Layout layout, UnguardedWriters entries) {
        Stream<String> replacedHosts = replacedWriters.stream()
                .filter(writer -> writer.connectionId() == PEER_CONNECTION_ID
                        && writer.diskNumber() < layout.diskNames().size())
                .flatMap(writer -> entries
                        .listHostsOfDisk(
                                layout.diskNames().get(writer.diskNumber()), id -> isWriter(writer.diskNumber(), id))
                        .stream()
                        .filter(writer.toClient()::hasHost));
        Stream<String> fencedHosts = streamFencedHosts()
                .filter(host -> entries.listClientHosts(Long.MIN_VALUE).contains(host));
        return Stream.concat(replacedHosts, fencedHosts).toList();
    }

    private Stream<String> streamFencedHosts() {
        return Stream.concat(peerHosts.fenced().stream(), lostPeerHosts.stream())
                .distinct();
    }

    void recordPeerRollback() {
        lostPeerHosts.addAll(peerHosts.fenced());
        peerWriters = List.of();
    }

    /** Call it when the content is replaced by other than the peer's. */
    void fencePeerHosts() {
        peerHosts = peerHosts.fenceAll();
    }

    /** Call it when an operator clears the peer's clients that a takeover has made stale. */
    void admitPeerClients() {
        peerHosts = peerHosts.admitAll();
        writers.values().removeIf(writer -> writer.connectionId() == PEER_CONNECTION_ID);
    }

    public long getResumedTerm() {
        return resumedTerm;
    }

    /** Returns whether {@code client} may have cached writes that the disks have lost, if they are old media. */
    public boolean awaitsConfirmation(@Nullable ExternalClient client) {
        return unconfirmedEpoch != null && client != null && client.mayHaveAttachedAt(unconfirmedEpoch);
    }

    /** Returns whether an unmanaged client has attached to the disk with {@code @EPOCH}. */
    public boolean hasEpochClient(int diskNumber) {
        return epochClientDiskNumbers.contains(diskNumber);
    }

    public @Nullable Writer findWriter(int diskNumber) {
        return writers.get(diskNumber);
    }

    public boolean containsConnection(long connectionId) {
        return writers.values().stream().anyMatch(writer -> writer.connectionId() == connectionId)
                || replacedWriters.stream().anyMatch(writer -> writer.connectionId() == connectionId);
    }

    public boolean isWriter(int diskNumber, long connectionId) {
        Writer writer = writers.get(diskNumber);
        return writer != null && writer.connectionId() == connectionId;
    }

    /** Returns whether {@code client} may be a writer that another one has replaced, on this disk or on another of its server. */
    boolean isFenced(int diskNumber, ExternalClient client, @Nullable Layout layout) {
        return !replacedWriters.isEmpty()
                && replacedWriters.stream()
                        .filter(replaced -> replaced.identity().equals(client.identity())
                                && client.mayHaveAttachedAt(replaced.epoch()))
                        .anyMatch(replaced -> replaced.diskNumber() == diskNumber
                                ? !isWriter(diskNumber, client.connectionId())
                                : hasSuccessor(replaced) && shareServer(layout, diskNumber, replaced.diskNumber()));
    }

    /** Returns whether a writer that satisfies {@code isOwnWriter} has a successor on another disk than {@code diskNumber}. */
    boolean isReplacedOnOtherDisk(int diskNumber, Predicate<Writer> isOwnWriter) {
        return !replacedWriters.isEmpty()
                && replacedWriters.stream()
                        .anyMatch(replaced -> replaced.diskNumber() != diskNumber
                                && isOwnWriter.test(replaced)
                                && hasSuccessor(replaced));
    }

    /** A successor with the same identity would be fenced too, and one that has sent DISC needs no other disk. */
    private boolean hasSuccessor(Writer replaced) {
        Writer writer = writers.get(replaced.diskNumber());
        return writer != null && !writer.identity().equals(replaced.identity());
    }

    private static boolean shareServer(@Nullable Layout layout, int firstDiskNumber, int secondDiskNumber) {
        if (layout == null || firstDiskNumber < 0) {
            return false;
        }
        List<String> diskNames = List.of(
                layout.diskNames().get(firstDiskNumber), layout.diskNames().get(secondDiskNumber));
        return layout.spec().servers().stream()
                .anyMatch(server -> server.listDiskNames().containsAll(diskNames));
    }

    List<String> listFencedClients(@Nullable Layout layout) {
        List<String> clients = new ArrayList<>();
        if (unconfirmedEpoch != null) {
            clients.add(
                    "any unmanaged client (all replicas have restarted, and the peer has not confirmed that they are not old media)");
        }
        streamFencedHosts()
                .forEach(host -> clients.add(host + " (without @EPOCH; it used other content in the peer region)"));
        if (layout != null) {
            replacedWriters.forEach(writer -> clients.add("%s (disk %s, which another client has written since)"
                    .formatted(writer.identity(), layout.diskNames().get(writer.diskNumber()))));
        }
        return clients;
    }

    /** If the peer has found a rollback, an earlier entry has recorded that as a recovery with data loss. */
    void recordPeerCheck(long checkedTerm) {
        if (checkedTerm == resumedTerm) {
            unconfirmedEpoch = null;
        }
    }

    void apply(long index, GroupCommand.ExternalClientCommand command, CustodyRecord custody, @Nullable Layout layout) {
        long epoch = custody.epoch();
        switch (command) {
            case GroupCommand.RecordEpochClient(int diskNumber) -> epochClientDiskNumbers.add(diskNumber);
            case GroupCommand.RecordDiskWriter(
                    int diskNumber,
                    long connectionId,
                    String identity,
                    long timeMillis,
                    boolean hasEpoch) -> {
                Writer previous = writers.remove(diskNumber);
                if (previous != null) {
                    addReplacedWriter(previous);
                }
                if (identity != null) {
                    removeReplacedWriter(diskNumber, identity);
                    writers.put(
                            diskNumber,
                            new Writer(diskNumber, connectionId, identity, epoch, timeMillis, hasEpoch, index));
                }
            }
            case GroupCommand.RecordRivalWriter(int diskNumber, long connectionId, String identity, long timeMillis) ->
                addReplacedWriter(new Writer(diskNumber, connectionId, identity, epoch, timeMillis, false, index));
            case GroupCommand.RemoveDiskWriter(long connectionId) ->
                removeWriters(writer -> writer.connectionId() == connectionId);
            case GroupCommand.RecordPeerWriters(List<PeerWriter> reported) -> {
                // A standby goes on reporting the writers that it had inherited, because the peer has inherited them in
                // turn.
                if (!custody.isStandby() && layout != null) {
                    removeInheritedWriters(reported, layout);
                }
                peerWriters = reported;
            }
            case GroupCommand.RecordResumption(long term, boolean needsConfirmation) -> {
                resumedTerm = term;
                unconfirmedEpoch = needsConfirmation ? epoch : null;
            }
            case GroupCommand.RecordPeerHosts(PeerHosts hosts) -> peerHosts = hosts;
            case GroupCommand.ClearFencedClients _ -> {
                peerHosts = peerHosts.admitFenced();
                lostPeerHosts.clear();
                replacedWriters.clear();
                unconfirmedEpoch = null;
            }
        }
    }

    /** {@link RemovedDisks} guards a later disk of the same name. */
    void forgetDisk(int diskNumber) {
        epochClientDiskNumbers.remove(diskNumber);
        writers.remove(diskNumber);
        replacedWriters.removeIf(writer -> writer.diskNumber() == diskNumber);
    }

    /** New content comes with a new epoch, and makes the clients without one stale. */
    void forgetDisks() {
        epochClientDiskNumbers.clear();
        writers.clear();
        replacedWriters.clear();
        unconfirmedEpoch = null;
    }

    private void addReplacedWriter(Writer writer) {
        removeReplacedWriter(writer.diskNumber(), writer.identity());
        replacedWriters.add(writer);
        if (replacedWriters.size() > MAX_REPLACED_WRITER_COUNT) {
            replacedWriters.removeFirst();
        }
    }

    private void removeReplacedWriter(int diskNumber, String identity) {
        replacedWriters.removeIf(
                writer -> writer.diskNumber() == diskNumber && writer.identity().equals(identity));
    }
}
