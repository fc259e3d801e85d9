package dev.custody.group.state;

import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The timelines of a group's latest failovers, takeovers, drills and other activations in this region. */
public final class RecoveryTimelines {
    private static final int MAX_TIMELINE_COUNT = 32;

    @Stored("timelines")
    private final List<RecoveryTimeline> timelines = new ArrayList<>();

    public @Nullable RecoveryTimeline findLatest() {
        return timelines.isEmpty() ? null : timelines.getLast();
    }

    /** The ID {@code automatic} matches every automatic takeover. A numbered job also matches the IDs that the API shows for it. */
    public @Nullable RecoveryTimeline findLatest(String requestId) {
        return timelines.reversed().stream()
                .filter(timeline -> timeline.requestId().equals(requestId)
                        || Names.formatJobKey(timeline.requestId()).equals(requestId)
                        || Names.removeJobNumber(timeline.requestId()).equals(requestId)
                        || Names.parseJobRequestId(timeline.requestId()).equals(requestId))
                .findFirst()
                .orElse(null);
    }

    /** Returns the timeline of the activation at {@code epoch}. */
    public @Nullable RecoveryTimeline findActivation(long epoch) {
        RecoveryTimeline latest = findLatest();
        return latest != null && latest.epoch() == epoch ? latest : null;
    }

    /** A server that is first managed after a takeover is no part of that request's recovery. */
    void recordSpecChange(long epoch, GroupSpec previousSpec, GroupCommand.ChangeSpec change) {
        if (findActivation(epoch) != null
                && !hasManagedServers(previousSpec)
                && (hasManagedServers(change.spec())
                        || !previousSpec.startAfter().equals(change.spec().startAfter()))) {
            putTimeline(RecoveryTimeline.createForActivation("", epoch, List.of(), null, change.timeMillis()));
        }
    }

    private static boolean hasManagedServers(GroupSpec spec) {
        return spec.servers().stream().anyMatch(server -> server.driver() != null);
    }

    /** Only a region that is not active gets a timeline without an epoch, so an active one's is always the latest. */
    void putTimeline(@Nullable RecoveryTimeline timeline) {
        if (timeline == null) {
            return;
        }
        RecoveryTimeline previous = findActivation(timeline.epoch());
        if (timeline.epoch() != 0 && previous != null && previous.requestId().equals(timeline.requestId())) {
            timelines.removeLast();
        }
        timelines.add(timeline);
        if (timelines.size() > MAX_TIMELINE_COUNT) {
            timelines.removeFirst();
        }
    }
}
