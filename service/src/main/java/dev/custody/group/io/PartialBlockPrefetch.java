package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.CorruptDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the blocks that one unaligned write changes in part, without blocking the event loop. */
final class PartialBlockPrefetch {
    private final PrimaryContext context;
    private final Set<Long> addresses = new TreeSet<>();

    /** By address. Each returns its block, or throws the damage that its read found. */
    private final Map<Long, Supplier<byte[]>> results = new HashMap<>();

    private boolean hasStartedReads;

    private PartialBlockPrefetch(PrimaryContext context, GroupRequest.Write request) {
        this.context = context;
        for (long offset : List.of(request.offset(), request.offset() + request.length())) {
            if (offset % BLOCK_BYTES != 0) {
                addresses.add(Blocks.toAddress(request.attachment().diskNumber(), offset));
            }
        }
    }

    /** Starts to load the blocks into the page cache. Returns null if {@code request} is aligned. */
    static @Nullable PartialBlockPrefetch startIfUnaligned(PrimaryContext context, GroupRequest.Write request) {
        if (request.offset() % BLOCK_BYTES == 0 && request.length() % BLOCK_BYTES == 0) {
            return null;
        }
        var prefetch = new PartialBlockPrefetch(context, request);
        if (DiskReader.checkAccess(context.getCommitted(), request.attachment(), request.offset(), request.length())
                == null) {
            prefetch.addresses.forEach(address -> prefetch.readBlock(address, _ -> {}, _ -> {}));
        }
        return prefetch;
    }

    /**
     * Returns whether the blocks have been read as the next entry will find them. The write must be the first of the queue, so that
     * no other is proposed before it. Its attachment is valid in the proposed state and was granted from the committed one, so
     * only {@code uncommittedWrites} change the head's content between them.
     */
    boolean ensureRead(UncommittedWrites uncommittedWrites) {
        if (!hasStartedReads) {
            hasStartedReads = true;
            for (long address : addresses) {
                byte[] uncommittedBlock = uncommittedWrites.findBlock(address);
                if (uncommittedBlock != null) {
                    results.put(address, uncommittedBlock::clone);
                    continue;
                }
                readBlock(
                        address,
                        block -> recordResult(address, block::clone),
                        damage -> recordResult(address, () -> {
                            throw damage;
                        }));
            }
        }
        return results.size() == addresses.size();
    }

    /** Returns a copy of a block that has been read, or throws {@link CorruptDataException}. */
    byte[] getBlock(long address) {
        return requireNonNull(results.get(address)).get();
    }

    private void readBlock(long address, Consumer<byte[]> onBlock, Consumer<CorruptDataException> onDamage) {
        long headLayerId = context.getCommitted().getChain().getHeadLayerId();
        context.getLayers().readBlocks(headLayerId, address, 1, onBlock, onDamage);
    }

    private void recordResult(long address, Supplier<byte[]> result) {
        results.put(address, result);
        context.getWriteQueue().scheduleRetry(WaitReason.PARTIAL_BLOCK_READ);
    }
}
