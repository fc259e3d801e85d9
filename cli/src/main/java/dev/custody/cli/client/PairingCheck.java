package dev.custody.cli.client;

import dev.custody.api.model.RegionView;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses two regions that are not each other's peers, such as a survivor and the region that it has replaced. An
 * unpaired region passes, because it cannot hold a group. Both regions' clients share one instance. Thread-safe.
 */
final class PairingCheck {
    /** The regions are paired, but not with each other. */
    static final class MismatchException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        MismatchException(String message) {
            super(message);
        }
    }

    private record Member(NodeEndpoint endpoint, RegionView view) {}

    private final Map<String, Member> membersByRegion = new ConcurrentHashMap<>();
    private volatile boolean disabled;

    void disableCheck() {
        disabled = true;
    }

    /** Compares the node that a region's client has selected with the one that the other client selected last. */
    void checkNode(NodeEndpoint endpoint, RegionView view) {
        if (disabled) {
            return;
        }
        membersByRegion.put(view.name(), new Member(endpoint, view));
        for (Member other : membersByRegion.values()) {
            if (!other.view().name().equals(view.name())
                    && isMismatch(view, other.view())
                    && isMismatch(view, rereadView(other))) {
                throw new MismatchException(
                        "regions %s at %s and %s at %s are not paired with each other, so one of them has been replaced; list the present nodes of both regions in the client configuration or, if a region recovery has undone the replacement, run `custody region pair --replace`"
                                .formatted(view.name(), endpoint, other.view().name(), other.endpoint()));
            }
        }
    }

    /** The pairing may have changed since the node was selected. */
    private static RegionView rereadView(Member member) {
        try {
            return member.endpoint().readRegion();
        } catch (IOException | ApiException _) {
            return member.view();
        }
    }

    private static boolean isMismatch(RegionView first, RegionView second) {
        return first.peerRegionId() != null
                && second.peerRegionId() != null
                && !(first.peerRegionId().equals(second.regionId())
                        && second.peerRegionId().equals(first.regionId()));
    }
}
