package dev.custody.gateway;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSpec;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.Protection;
import dev.custody.model.RequestRates;
import dev.custody.model.ServerSpec;
import dev.custody.model.WriteRestriction;
import dev.custody.replication.Catalog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/** The primary of a group with one disk, and one backup that shares its content. It follows {@link GroupRequest}. */
public final class InMemoryGroup {
    public static final String EXPORT_NAME = "orders/data";
    public static final String BACKUP_EXPORT_NAME = "backup:orders.e1-0000002a/data";
    private static final String BACKUP_ID = "orders.e1-0000002a";

    private final byte[] content;
    private final BitSet allocatedBlocks = new BitSet();
    private final Set<Long> unguardedWriterIds = new HashSet<>();
    private long activeSinceEpoch = 1;
    private long sessionId;
    private long nextSequence;
    private long gatewayId;
    private long logIndex;
    private long fenceIndex;
    private boolean full;
    private boolean owned;
    private long damagedOffset = -1;

    public InMemoryGroup(int sizeBytes) {
        content = new byte[sizeBytes];
    }

    /** Returns a catalog that lists {@code groupNames} and never changes. */
    public static Catalog createCatalog(List<String> groupNames) {
        List<Placement> placements = groupNames.stream()
                .map(name ->
                        new Placement(Names.deriveGroupId(name), name, 0, "a", List.of("a"), 1, 1, null, List.of()))
                .toList();
        return new Catalog() {
            @Override
            public void synchronizeView(Consumer<Boolean> callback) {
                callback.accept(true);
            }

            @Override
            public int getFeatureLevel() {
                return FeatureLevels.SUPPORTED;
            }

            @Override
            public Collection<String> listStorageNodes() {
                return List.of("a");
            }

            @Override
            public Placement findPlacement(UUID groupId) {
                return placements.stream()
                        .filter(placement -> placement.groupId().equals(groupId))
                        .findAny()
                        .orElse(null);
            }

            @Override
            public Collection<Placement> listPlacements() {
                return placements;
            }

            @Override
            public boolean isNodeListConfirmed(long generation) {
                return true;
            }

            @Override
            public List<String> listFailingNodes() {
                return List.of();
            }

            @Override
            public void reportFailingDisk(boolean isFailing) {
                throw new UnsupportedOperationException();
            }

            @Override
            public void addListener(Consumer<Placement> listener) {
                placements.forEach(listener);
            }

            @Override
            public void proposePlacement(Placement proposal) {
                throw new UnsupportedOperationException("a gateway only reads the catalog");
            }

            @Override
            public boolean isConnected() {
                return true;
            }

            @Override
            public boolean isPlaced(String groupName) {
                return findPlacement(Names.deriveGroupId(groupName)) != null;
            }

            @Override
            public void predictPlacement(String groupName, Consumer<Prediction> callback) {
                throw new UnsupportedOperationException("a gateway only reads the catalog");
            }

            @Override
            public void requestPlacement(String groupName) {
                throw new UnsupportedOperationException("a gateway only reads the catalog");
            }
        };
    }

    public synchronized byte[] readContent(int offset, int length) {
        return Arrays.copyOfRange(content, offset, offset + length);
    }

    public synchronized long getSessionId() {
        return sessionId;
    }

    public synchronized int countUnguardedWriters() {
        return unguardedWriterIds.size();
    }

    public synchronized void setFull(boolean full) {
        this.full = full;
    }

    /** Makes a managed server the disk's owner, so that attachments with an epoch can no longer write. */
    public synchronized void assignOwner() {
        owned = true;
    }

    /** Makes every write at {@code offset} fail, like a partial write of a lost block. */
    public synchronized void setDamagedOffset(long offset) {
        damagedOffset = offset;
    }

    public synchronized void openSessionOfAnotherGateway() {
        var attachment = new Attachment(0, content.length, activeSinceEpoch, null, null, logIndex, 0, null, null);
        openWriter(new GroupRequest.OpenWriter(attachment, gatewayId + 1, sessionId + 1, sessionId));
    }

    /** Stands the region down and makes it active again, which invalidates all attachments. */
    public synchronized void startNewCustody() {
        activeSinceEpoch += 2;
    }

    /** Returns null for a write that is ahead of its session's sequence, which a primary does not answer. */
    public synchronized GroupReply handleRequest(GroupRequest<?> request) {
        return switch (request) {
            case GroupRequest.GetDetail _ -> createDetail();
            case GroupRequest.Attach attach -> attachDisk(attach);
            case GroupRequest.OpenWriter open -> openWriter(open);
            case GroupRequest.Write write -> applyWrite(write);
            case GroupRequest.DetachWriter detach -> {
                unguardedWriterIds.remove(detach.connectionId());
                yield new GroupReply.Acknowledged();
            }
            case GroupRequest.AwaitAdmission _ -> new GroupReply.Acknowledged();
            case GroupRequest.Read read ->
                new GroupReply.Data(findError(read.attachment()), readContent((int) read.offset(), read.length()));
            case GroupRequest.ListAllocation list -> listAllocation(list);
            default -> throw new IllegalArgumentException("a gateway must not send " + request);
        };
    }

    private GroupReply.Attached attachDisk(GroupRequest.Attach attach) {
        if (!attach.diskName().equals("data")) {
            return new GroupReply.Attached(DiskError.UNKNOWN_DISK, "no disk " + attach.diskName(), null, 0);
        }
        if (attach.epoch() != null && attach.epoch() != activeSinceEpoch) {
            return new GroupReply.Attached(DiskError.NOT_ACTIVE, "not active since " + attach.epoch(), null, 0);
        }
        if (attach.unguardedWriter() != null) {
            unguardedWriterIds.add(attach.unguardedWriter().connectionId());
        }
        var server = attach.epoch() == null ? null : new Attachment.ServerIdentity(null, null);
        var attachment =
                new Attachment(0, content.length, activeSinceEpoch, attach.backupId(), server, logIndex, 0, null, null);
        return new GroupReply.Attached(null, "", attachment, sessionId);
    }

    private GroupReply.WriterOpened openWriter(GroupRequest.OpenWriter open) {
        DiskError error = findWriteError(open.attachment());
        long newFenceIndex = open.gatewayId() == gatewayId ? fenceIndex : logIndex;
        if (error == null && open.attachment().logIndex() < newFenceIndex) {
            error = DiskError.STALE_ATTACHMENT;
        }
        if (error == null && open.expectedSessionId() == sessionId) {
            gatewayId = open.gatewayId();
            fenceIndex = newFenceIndex;
            logIndex++;
            sessionId = open.sessionId();
            nextSequence = 1;
        }
        return new GroupReply.WriterOpened(error, sessionId, logIndex, fenceIndex);
    }

    private GroupReply.Written applyWrite(GroupRequest.Write write) {
        DiskError error = findWriteError(write.attachment());
        if (error != null || write.sessionId() != sessionId) {
            return new GroupReply.Written(error == null ? DiskError.WRITER_FENCED : error);
        }
        if (write.sequence() != nextSequence) {
            return write.sequence() < nextSequence ? new GroupReply.Written(null) : null;
        }
        if (write.offset() == damagedOffset) {
            return new GroupReply.Written(DiskError.CORRUPT_DATA);
        }
        if (full && write.data() != null) {
            return new GroupReply.Written(DiskError.NO_SPACE);
        }
        nextSequence++;
        logIndex++;
        int start = (int) write.offset();
        int end = (int) (start + write.length());
        if (write.data() == null) {
            Arrays.fill(content, start, end, (byte) 0);
            int firstWholeBlock = Math.ceilDiv(start, Blocks.BLOCK_BYTES);
            allocatedBlocks.clear(firstWholeBlock, Math.max(firstWholeBlock, end / Blocks.BLOCK_BYTES));
        } else {
            System.arraycopy(write.data(), 0, content, start, end - start);
            allocatedBlocks.set(start / Blocks.BLOCK_BYTES, Math.ceilDiv(end, Blocks.BLOCK_BYTES));
        }
        return new GroupReply.Written(null);
    }

    private GroupReply.Allocation listAllocation(GroupRequest.ListAllocation list) {
        long endOffset = list.offset() + list.length();
        List<GroupReply.ByteRange> ranges = allocatedBlocks.stream()
                .mapToObj(block -> new GroupReply.ByteRange((long) block * Blocks.BLOCK_BYTES, Blocks.BLOCK_BYTES))
                .filter(range -> range.offset() < endOffset && range.offset() + range.length() > list.offset())
                .toList();
        return new GroupReply.Allocation(findError(list.attachment()), ranges, endOffset);
    }

    private DiskError findWriteError(Attachment attachment) {
        DiskError error = findError(attachment);
        return error == null && owned && attachment.server() != null ? DiskError.NOT_OWNER : error;
    }

    private DiskError findError(Attachment attachment) {
        boolean valid = attachment.backupId() != null || attachment.activeSinceEpoch() == activeSinceEpoch;
        return valid ? null : DiskError.NOT_ACTIVE;
    }

    private GroupReply.Detail createDetail() {
        var server = new ServerSpec("db", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("data", content.length)));
        var spec = new GroupSpec("orders", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
        var backup = new Backup(
                BACKUP_ID,
                "orders",
                "north",
                1,
                List.of(1L),
                new UUID(0, 1),
                0,
                0,
                "r",
                "o",
                spec,
                0,
                0L,
                Backup.Cause.STAND_DOWN,
                false);
        var status = new GroupReply.Status(
                "orders",
                List.of(),
                1,
                5,
                Map.of(),
                null,
                CustodyState.ACTIVE,
                activeSinceEpoch,
                false,
                Protection.PROTECTED,
                null,
                0.0,
                0.0,
                WriteRestriction.NONE,
                null,
                0,
                0,
                null,
                null,
                0,
                List.of(),
                List.of(),
                ClientEntries.NONE,
                1,
                0,
                false,
                null,
                null,
                1,
                null,
                0,
                0,
                null,
                RequestRates.NONE,
                List.of());
        return new GroupReply.Detail(
                status, spec, List.of(), List.of(), List.of(backup), false, Map.of(), 0, List.of(), List.of());
    }
}
