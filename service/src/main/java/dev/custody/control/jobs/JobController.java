package dev.custody.control.jobs;

import dev.custody.control.ControllerListener;
import dev.custody.control.RegionException;
import dev.custody.group.rpc.GroupClient;
import dev.custody.model.RegionPair;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the region's unfinished jobs while this node is the controller. */
public final class JobController implements ControllerListener {
    private static final Logger LOG = LoggerFactory.getLogger(JobController.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final JobStore store;
    private final GroupClient groupClient;
    private final EventLoop loop;
    private final Supplier<@Nullable RegionPair> findRegionPair;
    private @Nullable Session session;

    public JobController(
            JobStore store, GroupClient groupClient, EventLoop loop, Supplier<@Nullable RegionPair> findRegionPair) {
        this.findRegionPair = findRegionPair;
        this.store = store;
        this.groupClient = groupClient;
        this.loop = loop;
    }

    @Override
    public void startControlling() {
        loop.execute(() -> replaceSession(new Session(), Duration.ZERO));
    }

    @Override
    public void stopControlling() {
        loop.execute(() -> replaceSession(null, Duration.ZERO));
    }

    private void replaceSession(@Nullable Session next, Duration delay) {
        if (session != null) {
            session.stopRunners();
        }
        session = next;
        if (next != null) {
            loop.schedule(delay, next::claimGeneration);
        }
    }

    /** The work done under one generation. */
    private final class Session implements JobRunner.Owner {
        private final Map<String, JobRunner> runners = new TreeMap<>();
        private boolean stopped;
        private boolean storeFailing;
        private int generation;

        void claimGeneration() {
            callStore(
                    JobStore::claimGeneration,
                    claimed -> {
                        generation = claimed;
                        store.setChangeListener(() -> loop.execute(() -> syncRunners(() -> {})));
                        pollJobs();
                    },
                    this::claimGeneration);
        }

        void stopRunners() {
            stopped = true;
            runners.values().forEach(JobRunner::cancelCalls);
        }

        @Override
        public <T> void callStore(Function<JobStore, T> operation, Consumer<T> onSuccess, Runnable onFailure) {
            if (stopped) {
                return;
            }
            loop.<Runnable>runInBackground(
                    () -> {
                        try {
                            T value = operation.apply(store);
                            return () -> {
                                storeFailing = false;
                                onSuccess.accept(value);
                            };
                        } catch (RegionException exception) {
                            return () -> handleStoreFailure(exception, onFailure);
                        }
                    },
                    continuation -> {
                        if (!stopped) {
                            continuation.run();
                        }
                    });
        }

        /** A deposed node that was paused can claim a generation after the real controller, which then claims again. */
        @Override
        public boolean hasFeatureLevel(int level) {
            RegionPair pair = findRegionPair.get();
            return pair != null && pair.featureLevel() >= level;
        }

        @Override
        public void handleFencing() {
            LOG.info("job generation={} is fenced", generation);
            replaceSession(new Session(), RETRY_DELAY);
        }

        @Override
        public void removeRunner(String requestId) {
            runners.remove(requestId);
        }

        /** The poll finds cancellations and retries of running jobs, and a change that the store did not report. */
        private void pollJobs() {
            syncRunners(() -> loop.schedule(runners.isEmpty() ? IDLE_POLL_INTERVAL : POLL_INTERVAL, this::pollJobs));
        }

        private void syncRunners(Runnable onFinished) {
            callStore(
                    JobStore::listUnfinishedJobs,
                    requestIds -> {
                        for (String requestId : requestIds) {
                            runners.computeIfAbsent(
                                    requestId, _ -> new JobRunner(requestId, generation, this, groupClient, loop));
                        }
                        runners.values().forEach(JobRunner::requestSync);
                        onFinished.run();
                    },
                    onFinished);
        }

        private void handleStoreFailure(RegionException exception, Runnable onFailure) {
            if (!storeFailing) {
                LOG.warn("jobs are suspended: {}", exception.getMessage());
            }
            storeFailing = true;
            loop.schedule(RETRY_DELAY, onFailure);
        }
    }
}
