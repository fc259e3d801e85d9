package dev.custody.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change to the region did not complete. The message is written for the operator. */
public final class RegionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why the change did not complete. */
    public enum Kind {
        /** The region's state does not allow the change, and nothing was changed. */
        REFUSED,
        /** The configuration store did not answer. The change may have taken effect, and is safe to repeat. */
        UNAVAILABLE
    }

    private final Kind kind;

    public RegionException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public static RegionException createRefusal(String message) {
        return new RegionException(Kind.REFUSED, message, null);
    }

    public Kind getKind() {
        return kind;
    }

    /** Refuses a change of groups whose copies may be on {@code stoppedNames}, as far as a recovered region knows. */
    public static RegionException createRecoveryRefusal(String regionName, List<String> stoppedNames) {
        return createRefusal(
                "region %s was recovered, and %s may hold copies of its groups; start those nodes, or run `custody group recover --all --region %1$s --lost %2$s`"
                        .formatted(regionName, String.join(",", stoppedNames)));
    }
}
