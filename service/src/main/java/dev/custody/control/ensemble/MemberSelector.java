package dev.custody.control.ensemble;

import static java.util.stream.Collectors.joining;

import dev.custody.model.Addresses;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.client.HostProvider;
import org.jspecify.annotations.Nullable;

/**
 * Directs a node's ZooKeeper client to a member as soon as one is serving. ZooKeeper's own provider pauses for a second
 * between rounds and also tries members that are frozen or electing, while the node's failovers wait.
 */
public final class MemberSelector implements HostProvider {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Outlasts an election, after which a member's own server is the better choice. */
    private static final Duration OWN_SERVER_TIMEOUT = Duration.ofSeconds(3);

    private final Ensemble ensemble;
    private final List<ZooKeeperMember> candidates;

    /** The time of the first {@link #next} since the last connection. */
    private volatile @Nullable Long searchStartNanos;

    public MemberSelector(Ensemble ensemble, String nodeName) {
        this.ensemble = ensemble;
        ZooKeeperMember localMember = ensemble.findMember(nodeName);
        candidates = localMember == null ? ensemble.members() : List.of(localMember);
    }

    public String formatConnectString() {
        return candidates.stream()
                .map(member -> Addresses.formatAddress(member.host(), member.clientPort()))
                .collect(joining(","));
    }

    @Override
    public int size() {
        return candidates.size();
    }

    /** Returns any candidate after {@code spinDelayMillis}, so that the client can notice its session's end. */
    @Override
    public InetSocketAddress next(long spinDelayMillis) {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(spinDelayMillis);
        ZooKeeperMember member = findServingMember();
        while (member == null && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            member = findServingMember();
        }
        if (member == null) {
            member = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
        }
        return new InetSocketAddress(member.host(), member.clientPort());
    }

    @Override
    public void onConnected() {
        searchStartNanos = null;
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress currentAddress) {
        throw new UnsupportedOperationException("the ensemble of a running node never changes");
    }

    /** A member's own server does not serve while only its path to the leader is cut. */
    private @Nullable ZooKeeperMember findServingMember() {
        long startNanos = Objects.requireNonNullElseGet(searchStartNanos, System::nanoTime);
        searchStartNanos = startNanos;
        boolean hasTimedOut = System.nanoTime() - startNanos > OWN_SERVER_TIMEOUT.toNanos();
        return RecoveryPort.findServingMember(ensemble, hasTimedOut ? ensemble.members() : candidates);
    }
}
