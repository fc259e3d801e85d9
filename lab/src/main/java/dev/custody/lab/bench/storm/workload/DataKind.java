package dev.custody.lab.bench.storm.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of {@code --data}. */
public enum DataKind {
    RANDOM,
    DATABASE,
    POSTGRES,
    REPLICATED,
    SQLITE,
    PATCHES,
    FLEET;

    private static final List<DataKind> FLEET_KINDS = List.of(POSTGRES, REPLICATED, SQLITE, PATCHES, RANDOM);

    /** Returns the kind of one group, which is never {@link #FLEET}. */
    DataKind selectGroupKind(int groupIndex) {
        return this == FLEET ? FLEET_KINDS.get(groupIndex % FLEET_KINDS.size()) : this;
    }

    /** Returns null if the divergent writes are unrelated to the data that they replace. */
    @Nullable
    ChangeProfile findProfile() {
        return switch (this) {
            case POSTGRES -> ChangeProfile.POSTGRES;
            case REPLICATED -> ChangeProfile.REPLICATED;
            case SQLITE -> ChangeProfile.SQLITE;
            case PATCHES -> ChangeProfile.PATCHES;
            case RANDOM, DATABASE, FLEET -> null;
        };
    }

    /** Returns content that shares no block with that of another {@code seed}. */
    BlockContent createContent(long seed) {
        ChangeProfile profile = findProfile();
        if (profile != null) {
            return new BlockContent.TextRows(seed, 0, profile.hexWordCount());
        }
        return this == DATABASE ? new BlockContent.OrderRows(seed) : new BlockContent.RandomBytes(seed);
    }
}
