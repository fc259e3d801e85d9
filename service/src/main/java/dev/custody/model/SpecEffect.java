package dev.custody.model;

import java.util.Locale;

/** What an apply does to the disk, the server or the points that {@code name} identifies, beyond changing the spec. */
public record SpecEffect(
        @Wire(1) Kind kind, @Wire(2) String name, @Wire(3) String detail) {
    /** A server's effect is listed only if it has an instance. */
    public enum Kind {
        @Wire(1)
        REMOVE_DISK,
        @Wire(2)
        COPY_DISK,
        @Wire(3)
        RESTART_SERVER,
        @Wire(4)
        STOP_SERVER,
        /** Its {@code name} is the former {@code keep}. */
        @Wire(20)
        SHORTEN_KEEP
    }

    public String formatText() {
        return "%s %s: %s".formatted(kind.name().toLowerCase(Locale.ROOT).replace('_', ' '), name, detail);
    }
}
