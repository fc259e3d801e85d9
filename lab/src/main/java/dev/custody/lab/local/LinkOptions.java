package dev.custody.lab.local;

import dev.custody.cli.UnitConverters;
import dev.custody.lab.link.LinkSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the link. */
public final class LinkOptions {
    @Option(names = "--rtt", paramLabel = "DURATION", description = "Round-trip time of the link (initially 40ms).")
    private @Nullable Duration rtt;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            converter = UnitConverters.Rate.class,
            description = "Rate of each direction of the link (initially 10gbit).")
    private @Nullable Long rateBitsPerSecond;

    boolean hasRate() {
        return rateBitsPerSecond != null;
    }

    /** Returns {@code base} with the values that were given on the command line. */
    public LinkSettings applyTo(LinkSettings base) {
        return new LinkSettings(
                rtt == null ? base.rttMillis() : rtt.toMillis(),
                rateBitsPerSecond == null ? base.rateBitsPerSecond() : rateBitsPerSecond);
    }
}
