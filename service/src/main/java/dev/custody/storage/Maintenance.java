package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs folds and compactions in the background, at most one per group. They never delay a checkpoint, and large ones
 * have a queue of their own so that they do not delay the small ones either.
 */
final class Maintenance {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    private record Job(DiskGroupStore group, MaintenanceTask task, FileRegistry.Hold inputs, OutputFiles output) {
        long countBytes() {
            return Run.sumBytes(task.runs());
        }
    }

    private sealed interface Outcome {
        record Compacted(Run run, List<Long> damagedAddresses) implements Outcome {}

        record Folded(Base base, List<Long> damagedAddresses) implements Outcome {}

        record OutOfSpace(boolean interruptedFold) implements Outcome {}

        record Failed(CorruptDataException damage) implements Outcome {}
    }

    private static final class OutOfSpaceException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final StorageContext context;
    private final JobQueue smallJobs = new JobQueue();
    private final JobQueue largeJobs = new JobQueue();

    /** The groups with a queued or running job, or waiting to retry one. */
    private final Set<DiskGroupStore> busyGroups = new HashSet<>();

    Maintenance(StorageContext context) {
        this.context = context;
    }

    void scheduleGroup(DiskGroupStore group) {
        MaintenanceTask task = busyGroups.contains(group) ? null : group.planMaintenance();
        if (task != null) {
            busyGroups.add(group);
            FileRegistry.Hold inputs = context.files().holdFiles(BlockSource.listFiles(task.runs()));
            inputs.addFiles(group.getTree().getBase().listFiles());
            Job job = new Job(group, task, inputs, new OutputFiles(context));
            // An earlier read may lack the runs that hide what a fold overwrites.
            context.reads()
                    .runAfterPendingReads(
                            () -> (job.countBytes() <= getBatchBytes() ? smallJobs : largeJobs).addJob(job));
        }
    }

    private long getBatchBytes() {
        return 2 * context.options().checkpointBytes();
    }

    private List<Outcome> runJobs(List<Job> jobs) {
        List<Outcome> outcomes = jobs.stream().map(this::runJob).toList();
        OutputFiles.syncAll(context.volume(), jobs.stream().map(Job::output).toList());
        return outcomes;
    }

    private Outcome runJob(Job job) {
        try {
            long usableBytes = context.measureMaintenanceBytes();
            if (job.countBytes() > usableBytes && job.task().measurePeakBytes(context) > usableBytes) {
                return new Outcome.OutOfSpace(false);
            }
            if (job.task() instanceof MaintenanceTask.Fold fold) {
                BaseWriter writer = new BaseWriter(context, job.output(), fold.base(), fold.baseCountCoversFiles());
                List<Long> damagedAddresses = copyRuns(job, writer::writeBlocks);
                return new Outcome.Folded(writer.finishBase(), damagedAddresses);
            }
            RunWriter writer = new RunWriter(job.output());
            List<Long> damagedAddresses = copyRuns(job, writer::writeBlocks);
            return new Outcome.Compacted(writer.finishRun(), damagedAddresses);
        } catch (OutOfSpaceException _) {
            return new Outcome.OutOfSpace(job.task() instanceof MaintenanceTask.Fold);
        } catch (CorruptDataException damage) {
            return new Outcome.Failed(damage);
        }
    }

    /** Checks the space before each batch, because writers and other shards' jobs consume it while this one runs. */
    private List<Long> copyRuns(Job job, Consumer<BlockBatch> writer) {
        return new BlockReader(context).copySources(job.task().runs(), blocks -> {
            if ((long) blocks.getDataBlockCount() * BLOCK_BYTES > context.measureMaintenanceBytes()) {
                throw new OutOfSpaceException();
            }
            writer.accept(blocks);
        });
    }

    private void completeJob(Job job, Outcome outcome) {
        DiskGroupStore group = job.group();
        List<Run> runs = job.task().runs();
        switch (outcome) {
            case Outcome.Compacted(Run run, List<Long> damagedAddresses) -> {
                group.completeCompaction(runs, run);
                group.getLayers().verifyAddresses(damagedAddresses);
                continueGroup(group);
            }
            case Outcome.Folded(Base base, List<Long> damagedAddresses) -> {
                group.completeFold(runs, base);
                group.getLayers().verifyAddresses(damagedAddresses);
                continueGroup(group);
            }
            case Outcome.OutOfSpace(boolean interruptedFold) -> {
                if (interruptedFold) {
                    group.recordInterruptedFold();
                }
                context.loop().schedule(RETRY_DELAY, () -> continueGroup(group));
            }
            // The inputs stay in place, and the group stays busy: a retry would meet the same damage.
            case Outcome.Failed(CorruptDataException damage) -> group.reportDamage(damage);
        }
        job.inputs().releaseAll();
        context.files().discardFiles(job.output().getCreatedNames());
    }

    private void continueGroup(DiskGroupStore group) {
        busyGroups.remove(group);
        scheduleGroup(group);
    }

    /** Runs jobs in batches that share their syncs. */
    private final class JobQueue {
        private final Queue<Job> jobs = new ArrayDeque<>();
        private boolean running;

        void addJob(Job job) {
            jobs.add(job);
            if (!running) {
                running = true;
                context.loop().execute(this::startBatch);
            }
        }

        private void startBatch() {
            List<Job> batch = new ArrayList<>();
            for (long byteCount = 0; byteCount < getBatchBytes() && !jobs.isEmpty(); ) {
                batch.add(jobs.remove());
                byteCount += batch.getLast().countBytes();
            }
            running = !batch.isEmpty();
            if (running) {
                context.loop().runInBackground(() -> runJobs(batch), outcomes -> {
                    for (int jobIndex = 0; jobIndex < batch.size(); jobIndex++) {
                        completeJob(batch.get(jobIndex), outcomes.get(jobIndex));
                    }
                    startBatch();
                });
            }
        }
    }
}
