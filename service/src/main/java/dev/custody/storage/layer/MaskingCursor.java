package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.file.StorageContext;
import java.util.List;

/** The merge of some runs, with gaps where newer runs, the masks, have overwritten it. */
public final class MaskingCursor implements BlockSource.Cursor {
    private final BlockSource.Cursor inputCursor;
    private final BlockSource.Cursor maskCursor;
    private long countedEndAddress;
    private long passedBytes;

    public MaskingCursor(StorageContext context, List<Run> inputs, List<Run> masks) {
        inputCursor = new MergedCursor(context, inputs, END_ADDRESS);
        maskCursor = new MergedCursor(context, masks, END_ADDRESS);
    }

    @Override
    public Mapping findMapping(long address) {
        Mapping input = inputCursor.findMapping(address);
        if (input instanceof Mapping.Gap) {
            return input;
        }
        Mapping mask = maskCursor.findMapping(address);
        long limit = Math.min(input.endAddress(), mask.endAddress());
        if (limit > countedEndAddress) {
            long blockCount = input instanceof Mapping.Data ? limit - Math.max(address, countedEndAddress) : 0;
            passedBytes += Run.countBytes(blockCount, 1);
            countedEndAddress = limit;
        }
        return mask instanceof Mapping.Gap ? input.slice(address, limit) : new Mapping.Gap(address, limit);
    }

    /** Returns roughly how much of the inputs lies behind the cursor, masked or not. */
    public long getPassedBytes() {
        return passedBytes;
    }
}
