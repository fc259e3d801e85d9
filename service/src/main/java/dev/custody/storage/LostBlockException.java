package dev.custody.storage;

import dev.custody.model.BlockBatch;
import java.util.List;

/** A read needed the content of a {@link dev.custody.model.LostBlockMarker}. The replica itself is undamaged. */
public final class LostBlockException extends CorruptDataException {
    private static final long serialVersionUID = 1;

    public LostBlockException(long address) {
        super("block at address=%d was lost in the backup that it was copied from".formatted(address));
    }

    public static void checkNoneLost(BlockBatch blocks) {
        List<Long> addresses = blocks.listLostAddresses();
        if (!addresses.isEmpty()) {
            throw new LostBlockException(addresses.getFirst());
        }
    }
}
