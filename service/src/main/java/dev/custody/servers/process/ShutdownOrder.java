package dev.custody.servers.process;

import dev.custody.servers.ServerDriver.StartOrder;
import dev.custody.servers.ServerInstance;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Stops the instances of a host that shuts down in the reverse order of their start. The node's shards share it. */
final class ShutdownOrder {
    /** How long a restarted node waits for the directives that give its adopted instances their order. */
    private static final Duration DIRECTIVE_TIMEOUT = Duration.ofSeconds(10);

    /** The time beyond its stop grace for which an instance delays the next ones. It covers the logging of its kill. */
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(10);

    private final LongSupplier nanoClock;
    private final long creationNanos;
    private final Map<String, StartOrder> ordersByGroup = new HashMap<>();
    private final Map<UUID, Long> stopDeadlineNanos = new HashMap<>();

    ShutdownOrder(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        creationNanos = nanoClock.getAsLong();
    }

    synchronized void setStartOrder(String groupName, StartOrder order) {
        ordersByGroup.put(groupName, order);
    }

    /** Returns whether the stop of {@code instance} has begun, which it does once none of {@code liveInstances} must precede it. */
    synchronized boolean tryBeginStop(
            ServerInstance instance, Duration stopGrace, Collection<ServerInstance> liveInstances) {
        long nowNanos = nanoClock.getAsLong();
        if (!stopDeadlineNanos.containsKey(instance.instanceId())
                && liveInstances.stream().anyMatch(other -> delaysStop(other, instance, nowNanos))) {
            return false;
        }
        stopDeadlineNanos.putIfAbsent(
                instance.instanceId(), nowNanos + stopGrace.plus(KILL_TIMEOUT).toNanos());
        return true;
    }

    synchronized void removeInstance(ServerInstance instance) {
        stopDeadlineNanos.remove(instance.instanceId());
    }

    private boolean delaysStop(ServerInstance other, ServerInstance instance, long nowNanos) {
        Long deadlineNanos = stopDeadlineNanos.get(other.instanceId());
        if (other.equals(instance) || (deadlineNanos != null && nowNanos - deadlineNanos >= 0)) {
            return false;
        }
        StartOrder otherOrder = ordersByGroup.get(other.groupName());
        if (otherOrder == null) {
            return nowNanos - creationNanos < DIRECTIVE_TIMEOUT.toNanos();
        }
        if (other.groupName().equals(instance.groupName())) {
            // A server that has left the spec is stopping already, and counts as the last to have started.
            return otherOrder.bootOrders().getOrDefault(other.serverName(), Integer.MAX_VALUE)
                    > otherOrder.bootOrders().getOrDefault(instance.serverName(), Integer.MAX_VALUE);
        }
        Set<String> dependencies = listAllDependencies(instance.groupName());
        Set<String> otherDependencies = listAllDependencies(other.groupName());
        // Concurrent applies can form a cycle, whose groups stop together.
        if (dependencies.contains(other.groupName())) {
            return false;
        }
        // A dependency without a server on this host has unknown dependencies, which may include any group.
        return otherDependencies.contains(instance.groupName())
                || (!ordersByGroup.keySet().containsAll(otherDependencies)
                        && ordersByGroup.keySet().containsAll(dependencies));
    }

    private Set<String> listAllDependencies(String groupName) {
        Set<String> dependencies = new HashSet<>();
        Deque<String> pendingNames = new ArrayDeque<>(List.of(groupName));
        while (!pendingNames.isEmpty()) {
            StartOrder order = ordersByGroup.get(pendingNames.remove());
            if (order != null) {
                order.startAfter().stream().filter(dependencies::add).forEach(pendingNames::add);
            }
        }
        return dependencies;
    }
}
