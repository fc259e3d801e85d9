package dev.custody.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.apache.curator.utils.CloseableUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's candidacy for the controller role. */
final class ControllerElection implements LeaderLatchListener {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerElection.class);

    private final CuratorFramework curator;
    private final String nodeName;
    private final ZnodeCache<String> candidates;
    private final Executor executor;
    private final List<ControllerListener> listeners = new ArrayList<>();
    private boolean controlling;
    private @Nullable LeaderLatch latch;

    /** {@code executor} has one thread, which owns this object's state and calls the listeners. */
    ControllerElection(CuratorFramework curator, ZnodeCache<String> candidates, String nodeName, Executor executor) {
        this.candidates = candidates;
        this.executor = executor;
        this.curator = curator;
        this.nodeName = nodeName;
    }

    /** Enters or leaves the election. A node that enters again is the last in line. */
    synchronized void setCandidacy(boolean isCandidate) {
        LeaderLatch currentLatch = latch;
        if (isCandidate && currentLatch == null) {
            var newLatch = new LeaderLatch(curator, Znodes.CONTROLLER, nodeName, LeaderLatch.CloseMode.NOTIFY_LEADER);
            newLatch.addListener(this);
            StoreClient.callStore(() -> {
                newLatch.start();
                return newLatch;
            });
            latch = newLatch;
        } else if (!isCandidate && currentLatch != null) {
            LOG.warn("leaving the controller's election: no other node exchanges messages with this one");
            latch = null;
            CloseableUtils.closeQuietly(currentLatch);
        }
    }

    void addListener(ControllerListener listener) {
        executor.execute(() -> {
            listeners.add(listener);
            if (controlling) {
                listener.startControlling();
            }
        });
    }

    @Nullable
    String findControllerName() {
        return candidates.getValues().entrySet().stream()
                .min(Comparator.comparing(candidate -> getSequenceSuffix(candidate.getKey())))
                .map(Map.Entry::getValue)
                .orElse(null);
    }

    @Override
    public void isLeader() {
        executor.execute(() -> setControlling(true));
    }

    @Override
    public void notLeader() {
        executor.execute(() -> setControlling(false));
    }

    private void setControlling(boolean elected) {
        if (controlling != elected) {
            controlling = elected;
            LOG.info(elected ? "this node is the controller" : "this node is no longer the controller");
            listeners.forEach(elected ? ControllerListener::startControlling : ControllerListener::stopControlling);
        }
    }

    private static String getSequenceSuffix(String childName) {
        return childName.substring(childName.lastIndexOf('-') + 1);
    }
}
