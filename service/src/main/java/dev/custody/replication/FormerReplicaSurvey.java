package dev.custody.replication;

import dev.custody.model.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the former replicas whose disks have been wiped. They are no followers, so the primary has no other report of their copies. */
final class FormerReplicaSurvey {
    /** A survey keeps each node's first report, and the node may restart with another disk. */
    private static final int REPORT_VALIDITY_TICKS = 40;

    private final ReplicationContext context;
    private CopySurveys.@Nullable Survey survey;
    private int placementVersion;
    private long expiryTick;

    FormerReplicaSurvey(ReplicationContext context) {
        this.context = context;
    }

    /** Lists the former replicas whose running boots have reported no copy under this version of {@code placement}, and asks the others. */
    List<String> pollEmptyNodes(Placement placement) {
        if (survey == null || placementVersion != placement.version() || context.getTickCount() >= expiryTick) {
            close();
            placementVersion = placement.version();
            expiryTick = context.getTickCount() + REPORT_VALIDITY_TICKS;
            List<String> involvedNames = Placements.listInvolvedNodes(placement);
            List<String> nodeNames = placement.formerReplicas().stream()
                    .filter(name -> !involvedNames.contains(name))
                    .filter(name -> context.detector().findLiveBoot(name) != null)
                    .toList();
            survey = context.surveys().openSurvey(placement, () -> nodeNames, _ -> {});
        }
        return survey.getReports().values().stream()
                .filter(report ->
                        report.log().lastIndex() == 0 && context.detector().isAlive(report.node()))
                .map(report -> report.node().name())
                .toList();
    }

    void close() {
        if (survey != null) {
            survey.close();
            survey = null;
        }
    }
}
