package dev.custody.storage;

import java.util.Collection;
import java.util.List;

/** A sorted set of writes. A layer is a list of sources in which the later one wins. */
sealed interface BlockSource permits Memtable, Run, Base {
    interface Cursor {
        /** Returns a mapping that contains {@code address}, which never decreases from one call to the next. */
        Mapping findMapping(long address);
    }

    /** Opens a cursor for addresses below {@code endAddress}. It does no I/O until it is used. */
    Cursor openCursor(StorageContext context, long endAddress);

    Layers.ChangeEstimate estimateChanges();

    Collection<String> listFiles();

    static List<String> listFiles(Collection<? extends BlockSource> sources) {
        return sources.stream().flatMap(source -> source.listFiles().stream()).toList();
    }
}
