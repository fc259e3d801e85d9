package dev.custody.mirror.link;

import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node to which a shard reports: the first by name that has a route and answers, and the shard's own node
 * at the latest. An election would idle the link for seconds. None is needed, because shards that disagree for a while
 * only exceed the configured rate, and each coordinator's window still bounds its queue.
 */
final class CoordinatorChoice {
    private static final long ANSWER_TIMEOUT_MILLIS = 1_000;

    /** Longer than the transport takes to find a node unreachable. */
    private static final long EXCLUSION_MILLIS = 4_000;

    private final Network regionNetwork;
    private final Map<String, Long> excludedUntilMillis = new HashMap<>();
    private String coordinatorName;
    private @Nullable Long unansweredSinceMillis;

    CoordinatorChoice(Network regionNetwork) {
        this.regionNetwork = regionNetwork;
        this.coordinatorName = regionNetwork.getLocalNode().name();
    }

    /** Returns the destination of a report that is sent now. */
    String chooseCoordinator(long nowMillis) {
        if (unansweredSinceMillis != null && nowMillis - unansweredSinceMillis > ANSWER_TIMEOUT_MILLIS) {
            excludedUntilMillis.put(coordinatorName, nowMillis + EXCLUSION_MILLIS);
        }
        excludedUntilMillis.values().removeIf(untilMillis -> untilMillis <= nowMillis);
        String localName = regionNetwork.getLocalNode().name();
        String chosenName = regionNetwork.listNodes().stream()
                .filter(name -> name.equals(localName)
                        || (regionNetwork.hasRoute(name) && !excludedUntilMillis.containsKey(name)))
                .findFirst()
                .orElse(localName);
        if (unansweredSinceMillis == null || !chosenName.equals(coordinatorName)) {
            unansweredSinceMillis = nowMillis;
        }
        coordinatorName = chosenName;
        return chosenName;
    }

    /** Returns whether {@code senderName} is the current coordinator, whose grant counts. */
    boolean acceptAnswer(String senderName) {
        boolean isCurrent = senderName.equals(coordinatorName);
        if (isCurrent) {
            unansweredSinceMillis = null;
        }
        return isCurrent;
    }
}
