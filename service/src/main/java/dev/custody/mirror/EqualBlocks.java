package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.mirror.MirrorMessage.DigestAnswer;
import dev.custody.mirror.MirrorMessage.DigestQuery;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.Layers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Experiment: leaves out of a chunk the blocks that equal the fork's, or the loser's divergent ones. */
public final class EqualBlocks {
    /** One of off, fork and loser. */
    private static final String MODE = System.getProperty("custody.skip", "off");

    private static final int DIGEST_BYTES = 32;
    private static final int MAX_READ_BLOCK_COUNT = 256;
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

    private final TransferScheduler shard;
    private final Map<Long, Consumer<byte[]>> pendingQueries = new HashMap<>();

    EqualBlocks(TransferScheduler shard) {
        this.shard = shard;
    }

    /** Calls back with the blocks to send, and the addresses that the standby must take from its backup. */
    void filterBlocks(
            DeltaTransfer.Plan plan, Layers layers, BlockBatch blocks, BiConsumer<BlockBatch, List<Long>> callback) {
        if (MODE.equals("off") || blocks.getDataBlockCount() == 0 || plan.baseLayerId() == Layers.EMPTY) {
            callback.accept(blocks, List.of());
            return;
        }
        NavigableMap<Long, ByteBuffer> content = indexBlocks(blocks);
        if (MODE.equals("fork")) {
            compareWithFork(
                    plan, layers, blocks, content, equal -> callback.accept(removeBlocks(blocks, equal), List.of()));
            return;
        }
        long queryId = shard.getLoop().getRandom().nextLong();
        pendingQueries.put(
                queryId,
                digests -> shard.getLoop()
                        .runInBackground(
                                () -> matchDigests(content, digests),
                                equal -> callback.accept(removeBlocks(blocks, equal), List.copyOf(equal))));
        shard.getLink()
                .send(
                        plan.peerNode(),
                        new DigestQuery(plan.groupId(), queryId, content.firstKey(), content.lastKey() + 1));
        shard.getLoop()
                .schedule(ANSWER_TIMEOUT, () -> handleAnswer(new DigestAnswer(plan.groupId(), queryId, new byte[0])));
    }

    public void handleAnswer(DigestAnswer answer) {
        Consumer<byte[]> query = pendingQueries.remove(answer.queryId());
        if (query != null) {
            query.accept(answer.digests());
        }
    }

    /** Calls back with the address and SHA-256 of each block that the backup changed in the range. */
    public static void digestBackup(
            EventLoop loop,
            Layers layers,
            long forkLayerId,
            long backupLayerId,
            long startAddress,
            long endAddress,
            ByteArrayOutputStream output,
            Consumer<byte[]> callback) {
        layers.readChangesInBackground(
                new Layers.Query(
                        forkLayerId,
                        backupLayerId,
                        startAddress,
                        endAddress,
                        MAX_READ_BLOCK_COUNT,
                        MAX_READ_BLOCK_COUNT),
                _ -> {},
                slice -> loop.runInBackground(
                        () -> {
                            indexBlocks(slice.blocks())
                                    .forEach((address, block) ->
                                            output.writeBytes(ByteBuffer.allocate(Long.BYTES + DIGEST_BYTES)
                                                    .putLong(address)
                                                    .put(digestBlock(block))
                                                    .array()));
                            return output;
                        },
                        _ -> {
                            if (slice.endAddress() < endAddress) {
                                digestBackup(
                                        loop,
                                        layers,
                                        forkLayerId,
                                        backupLayerId,
                                        slice.endAddress(),
                                        endAddress,
                                        output,
                                        callback);
                            } else {
                                callback.accept(output.toByteArray());
                            }
                        }),
                _ -> callback.accept(new byte[0]));
    }

    /** Adds the backup's blocks at {@code addresses}. They were just read for their digests, so they are cached. */
    public static BlockBatch restoreBlocks(
            Layers layers, long forkLayerId, long backupLayerId, BlockBatch blocks, List<Long> addresses) {
        NavigableMap<Long, ByteBuffer> content = indexBlocks(blocks);
        Set<Long> missing = Set.copyOf(addresses);
        for (long address = addresses.getFirst(); address <= addresses.getLast(); ) {
            Layers.BlockSlice slice = layers.readChanges(
                    forkLayerId, backupLayerId, address, addresses.getLast() + 1, MAX_READ_BLOCK_COUNT);
            indexBlocks(slice.blocks()).forEach((key, block) -> {
                if (missing.contains(key)) {
                    content.put(key, block);
                }
            });
            address = slice.endAddress();
        }
        return buildBatch(blocks, content);
    }

    private static void compareWithFork(
            DeltaTransfer.Plan plan,
            Layers layers,
            BlockBatch blocks,
            Map<Long, ByteBuffer> content,
            Consumer<Set<Long>> callback) {
        List<Extent> extents =
                blocks.listExtents().stream().filter(extent -> !extent.zero()).toList();
        Set<Long> equal = new TreeSet<>();
        int[] pendingCount = {extents.size()};
        Runnable finishRead = () -> {
            if (--pendingCount[0] == 0) {
                callback.accept(equal);
            }
        };
        for (Extent extent : extents) {
            layers.readBlocks(
                    plan.baseLayerId(),
                    extent.startAddress(),
                    (int) extent.countBlocks(),
                    fork -> {
                        for (int index = 0; index < extent.countBlocks(); index++) {
                            if (ByteBuffer.wrap(fork, index * BLOCK_BYTES, BLOCK_BYTES)
                                    .equals(content.get(extent.startAddress() + index))) {
                                equal.add(extent.startAddress() + index);
                            }
                        }
                        finishRead.run();
                    },
                    _ -> finishRead.run());
        }
    }

    private static Set<Long> matchDigests(Map<Long, ByteBuffer> content, byte[] digests) {
        Set<Long> equal = new TreeSet<>();
        byte[] digest = new byte[DIGEST_BYTES];
        for (ByteBuffer input = ByteBuffer.wrap(digests); input.hasRemaining(); ) {
            long address = input.getLong();
            input.get(digest);
            ByteBuffer block = content.get(address);
            if (block != null && MessageDigest.isEqual(digest, digestBlock(block))) {
                equal.add(address);
            }
        }
        return equal;
    }

    private static byte[] digestBlock(ByteBuffer block) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(block.duplicate());
            return digest.digest();
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static BlockBatch removeBlocks(BlockBatch blocks, Set<Long> addresses) {
        if (addresses.isEmpty()) {
            return blocks;
        }
        NavigableMap<Long, ByteBuffer> content = indexBlocks(blocks);
        content.keySet().removeAll(addresses);
        return buildBatch(blocks, content);
    }

    /** Returns the zero extents of {@code original}, with {@code content} as the data. */
    private static BlockBatch buildBatch(BlockBatch original, NavigableMap<Long, ByteBuffer> content) {
        NavigableMap<Long, Extent> extents = new TreeMap<>();
        original.listExtents().stream()
                .filter(Extent::zero)
                .forEach(extent -> extents.put(extent.startAddress(), extent));
        ByteBuffer data = ByteBuffer.allocate(content.size() * BLOCK_BYTES);
        content.forEach((address, block) -> {
            Map.Entry<Long, Extent> previous = extents.lowerEntry(address);
            long startAddress = previous != null
                            && !previous.getValue().zero()
                            && previous.getValue().endAddress() == address
                    ? previous.getKey()
                    : address;
            extents.put(startAddress, new Extent(startAddress, address + 1, false));
            data.put(block.duplicate());
        });
        return BlockBatch.create(new ArrayList<>(extents.values()), data.array());
    }

    private static NavigableMap<Long, ByteBuffer> indexBlocks(BlockBatch batch) {
        NavigableMap<Long, ByteBuffer> blocks = new TreeMap<>();
        for (Extent extent : batch.listExtents()) {
            for (long address = extent.startAddress(); !extent.zero() && address < extent.endAddress(); address++) {
                blocks.put(address, ByteBuffer.wrap(batch.getBytes(), batch.getDataOffset(blocks.size()), BLOCK_BYTES));
            }
        }
        return blocks;
    }
}
