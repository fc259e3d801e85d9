package dev.custody.lab.bench;

import dev.custody.api.model.JobView;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.link.LinkStatus;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;

/**
 * The measured part of a storm, from the resync command to the cut that follows the last group's protection. The times
 * are those of {@link System#nanoTime}.
 *
 * @param stoodDownNanos when the answer arrived that every losing side is sealed
 * @param cutNanos a time just before the cut
 */
record TimedResync(
        long commandNanos,
        long stoodDownNanos,
        long cutNanos,
        LinkStatus linkAtCommand,
        LinkStatus linkAtCut,
        Map<String, JobView.Result> resultsByGroup,
        Map<String, ProtectionSampler.Sample> samplesByGroup) {
    /** It cuts the link at once, so that what is verified afterwards is what {@code protected} claimed. */
    static TimedResync runResync(StormCluster cluster, LinkControl link, List<GroupWorkload> groups)
            throws IOException {
        LinkStatus linkAtCommand = link.getStatus();
        long commandNanos = System.nanoTime();
        var sampling =
                new FutureTask<>(() -> new ProtectionSampler(cluster, commandNanos).sampleUntilProtected(groups));
        Thread.startVirtualThread(sampling);
        try {
            var results = cluster.runJobs(JobAction.RESYNC, groups, GroupWorkload::getLoserRegion);
            long stoodDownNanos = System.nanoTime();
            var samples = ParallelTasks.awaitTask(sampling);
            long cutNanos = System.nanoTime();
            return new TimedResync(
                    commandNanos, stoodDownNanos, cutNanos, linkAtCommand, link.cutLink(), results, samples);
        } finally {
            sampling.cancel(true);
        }
    }

    ProtectionSampler.Sample getSample(GroupWorkload group) {
        return Objects.requireNonNull(samplesByGroup.get(group.getName()), group::getName);
    }

    String getBackupId(GroupWorkload group) {
        JobView.Result result = Objects.requireNonNull(resultsByGroup.get(group.getName()), group::getName);
        return Objects.requireNonNull(result.backupId(), () -> "no backup ID in " + result);
    }
}
