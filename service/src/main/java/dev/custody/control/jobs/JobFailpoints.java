package dev.custody.control.jobs;

import dev.custody.model.Outcome;
import dev.custody.runtime.Failpoint;

/** The failpoints around a job's events. {@code job} is the state before {@code event}. */
final class JobFailpoints {
    private JobFailpoints() {}

    static void notifyBeforeWrite(Job job, JobEvent event) {
        if (job.groups().stream().limit(1).anyMatch(first -> first.result().outcome() == Outcome.RUNNING)) {
            Failpoint.BEFORE_RECORD_DURING_FIRST_GROUP.notifyHandler(job.getRequestId());
        }
        if (event instanceof JobEvent.Progress progress) {
            for (JobEvent.Dispatch dispatch : progress.dispatches()) {
                Failpoint.BEFORE_DISPATCH_RECORD.notifyHandler(job.getGroupName(dispatch.groupIndex()));
            }
            notifyResultsWithBackup(Failpoint.BEFORE_RESULT_RECORD, job, progress);
        }
    }

    static void notifyAfterRead(Job job, JobEvent event) {
        if (event instanceof JobEvent.Progress progress) {
            notifyResultsWithBackup(Failpoint.AFTER_RESULT_RECORD, job, progress);
        }
    }

    private static void notifyResultsWithBackup(Failpoint failpoint, Job job, JobEvent.Progress progress) {
        for (JobEvent.Completion completion : progress.completions()) {
            if (completion.result().backupId() != null) {
                failpoint.notifyHandler(job.getGroupName(completion.groupIndex()));
            }
        }
    }
}
