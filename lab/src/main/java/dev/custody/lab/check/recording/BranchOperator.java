package dev.custody.lab.check.recording;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.lab.local.Polling;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Random;

/** Operates one split group so that its peer branches are read: as backups, and by a takeover right after an adoption. */
record BranchOperator(RecordingContext context, String group, GroupJobs jobs, Random random) {
    private static final int MAX_DECISION_DELAY_MILLIS = 12_000;

    /** {@code newerRegion} has the higher epoch, by a status that may be out of date. */
    void operateSplitGroup(String newerRegion) throws IOException {
        String olderRegion = context.getPeerRegion(newerRegion);
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_DECISION_DELAY_MILLIS)));
        keepBranch(random.nextBoolean() ? newerRegion : olderRegion);
        if (standDownAndTakeOver(olderRegion) && random.nextInt(4) > 0) {
            // newerRegion may still hold a branch of the history that olderRegion has just abandoned.
            standDownAndTakeOver(newerRegion);
        }
    }

    private void keepBranch(String region) throws IOException {
        JobView.Result result = jobs.runToCompletion(jobs.createRequest(region, JobAction.KEEP_BRANCH, false));
        if (result == null) {
            return;
        }
        for (BackupView backup : context.readDetail(group, region).backups()) {
            if (backup.id().equals(result.backupId())) {
                context.recordBackupImage(backup, random);
            }
        }
    }

    /** Returns false if either request is refused. */
    private boolean standDownAndTakeOver(String region) throws IOException {
        if (jobs.runToCompletion(jobs.createRequest(region, JobAction.RESYNC, false)) == null) {
            return false;
        }
        JobView.Result takeover = jobs.runToCompletion(jobs.createRequest(region, JobAction.TAKEOVER, true));
        if (takeover != null) {
            context.awaitSession(group, Objects.requireNonNull(takeover.epoch()));
        }
        return takeover != null;
    }
}
