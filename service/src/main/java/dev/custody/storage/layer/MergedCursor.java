package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.StorageContext;
import java.util.Arrays;
import java.util.List;

/** A cursor over several sources, in which the newest wins. A source is read only where all newer ones have a gap. */
final class MergedCursor implements BlockSource.Cursor {
    private static final Mapping NO_MAPPING = new Mapping.Gap(0, 0);

    private final BlockSource.Cursor[] cursors;
    private final Mapping[] currentMappings;
    private final boolean skipsDamage;

    /** {@code sources} are ordered oldest first. */
    MergedCursor(StorageContext context, List<? extends BlockSource> sources, long endAddress) {
        cursors = new BlockSource.Cursor[sources.size()];
        Arrays.setAll(cursors, index -> sources.get(index).openCursor(context, endAddress));
        currentMappings = new Mapping[cursors.length];
        Arrays.fill(currentMappings, NO_MAPPING);
        skipsDamage = context.skipsDamage();
    }

    /** Returns the mapping that starts at {@code address} and ends before any newer source takes over. */
    @Override
    public Mapping findMapping(long address) {
        long limit = END_ADDRESS;
        for (int sourceIndex = cursors.length - 1; sourceIndex >= 0; sourceIndex--) {
            if (currentMappings[sourceIndex].endAddress() <= address) {
                currentMappings[sourceIndex] = findSourceMapping(cursors[sourceIndex], address);
            }
            Mapping mapping = currentMappings[sourceIndex];
            limit = Math.min(limit, mapping.endAddress());
            if (!(mapping instanceof Mapping.Gap)) {
                return mapping.slice(address, limit);
            }
        }
        return new Mapping.Gap(address, limit);
    }

    private Mapping findSourceMapping(BlockSource.Cursor cursor, long address) {
        try {
            return cursor.findMapping(address);
        } catch (CorruptDataException damage) {
            if (!skipsDamage) {
                throw damage;
            }
            return new Mapping.Unreadable(address, cursor.findDamageEnd(address));
        }
    }
}
