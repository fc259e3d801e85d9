package dev.custody.custody;

import dev.custody.model.Stored;
import dev.custody.model.Wire;

/**
 * What a region has promised about its future automatic takeovers of a group. The peer's leases rest on that promise.
 *
 * @param settingsVersion it takes over only as these witness settings allow
 * @param waivedRevocation it never uses a revocation up to this number
 */
public record WitnessTerms(
        @Wire(1) @Stored("settingsVersion") long settingsVersion,
        @Wire(2) @Stored("waivedRevocation") long waivedRevocation) {
    public static final WitnessTerms NONE = new WitnessTerms(0, 0);

    public boolean isLaterThan(WitnessTerms other) {
        return settingsVersion == other.settingsVersion
                ? waivedRevocation > other.waivedRevocation
                : settingsVersion > other.settingsVersion;
    }
}
