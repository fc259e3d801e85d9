package dev.custody.cli.client;

import dev.custody.model.Protection;

/** What {@code group wait} can wait for. */
public enum GroupCondition {
    PROTECTED,
    /** Protected, and the standby holds every acknowledged write. */
    MIRRORED,
    SPLIT;

    public boolean isMetBy(MergedGroup group) {
        return switch (this) {
            case PROTECTED -> group.protection() == Protection.PROTECTED;
            case MIRRORED -> PROTECTED.isMetBy(group) && group.lagSeconds() != null && group.lagSeconds() == 0;
            case SPLIT -> group.protection() == Protection.SPLIT;
        };
    }
}
