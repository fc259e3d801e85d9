package dev.custody.control.ensemble;

import static java.util.stream.Collectors.joining;

import dev.custody.model.Addresses;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.client.HostProvider;

/**
 * Directs a node's ZooKeeper client to a member as soon as one is serving. ZooKeeper's own provider pauses for a second
 * between rounds and also tries members that are frozen or electing, while the node's failovers wait.
 */
public final class MemberSelector implements HostProvider {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Ensemble ensemble;
    private final List<ZooKeeperMember> candidates;

    public MemberSelector(Ensemble ensemble, String nodeName) {
        this.ensemble = ensemble;
        // A member uses only its own server, which is reachable and serving whenever another would be.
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
        ZooKeeperMember member = RecoveryPort.findServingMember(ensemble, candidates);
        while (member == null && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            member = RecoveryPort.findServingMember(ensemble, candidates);
        }
        if (member == null) {
            member = candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
        }
        return new InetSocketAddress(member.host(), member.clientPort());
    }

    @Override
    public void onConnected() {}

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> addresses, InetSocketAddress currentAddress) {
        throw new UnsupportedOperationException("the ensemble of a running node never changes");
    }
}
