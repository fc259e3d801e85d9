package dev.custody.servers;

import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import dev.custody.simulation.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The servers of one simulated host, which outlive its node. It appends each start and exit to a shared list. */
final class FakeDriver implements ServerDriver {
    static final String NAME = "fake";
    static final Duration STOP_GRACE = Duration.ofSeconds(4);
    private static final Duration SHUTDOWN_DURATION = Duration.ofMillis(700);

    final List<ServerInstance> instances = new ArrayList<>();
    final Set<String> serversIgnoringStop = new HashSet<>();
    final Set<String> serversIgnoringKill = new HashSet<>();
    StartOrder startOrder;
    int failingStopCount;
    boolean failsInspections;
    private final Scheduler scheduler;
    private final List<String> events;

    FakeDriver(Scheduler scheduler, List<String> events) {
        this.scheduler = scheduler;
        this.events = events;
    }

    @Override
    public List<ServerInstance> listAdoptedInstances() {
        return List.copyOf(instances);
    }

    @Override
    public boolean wasStopRequested(ServerInstance instance) {
        return false;
    }

    @Override
    public Duration getStopGrace(String driverName) {
        return STOP_GRACE;
    }

    @Override
    public void startInstance(ServerInstance instance, ServerSpec server) throws IOException {
        if (!instance.driverName().equals(NAME)) {
            throw new IOException("unknown driver=" + instance.driverName());
        }
        instances.add(instance);
        events.add("start %s@%d".formatted(instance.serverName(), instance.epoch()));
    }

    @Override
    public State inspectInstance(ServerInstance instance) throws IOException {
        if (failsInspections) {
            throw new IOException("the monitor does not answer");
        }
        return instances.contains(instance) ? State.RUNNING : State.EXITED;
    }

    @Override
    public void requestStop(ServerInstance instance) throws IOException {
        if (failingStopCount > 0) {
            failingStopCount--;
            throw new IOException("the monitor does not answer");
        }
        if (!serversIgnoringStop.contains(instance.serverName())) {
            scheduler.schedule(
                    scheduler.drawDuration(Duration.ZERO, SHUTDOWN_DURATION), () -> endInstance(instance, "stop"));
        }
    }

    @Override
    public void killInstance(ServerInstance instance) {
        if (!serversIgnoringKill.contains(instance.serverName())) {
            endInstance(instance, "kill");
        }
    }

    @Override
    public void checkHostRunning() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Long findAdoptedMigration(ServerInstance instance) {
        return null;
    }

    @Override
    public void startIncomingInstance(ServerInstance instance, ServerSpec server, long migrationIndex) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MigrationEndpoint listenForMemory(ServerInstance instance) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendMemory(ServerInstance instance, long migrationIndex, MigrationEndpoint endpoint) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isMemoryTransferred(ServerInstance instance) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean resumeInstance(ServerInstance instance) {
        throw new UnsupportedOperationException();
    }

    private void endInstance(ServerInstance instance, String cause) {
        if (instances.remove(instance)) {
            events.add(cause + " " + instance.serverName());
        }
    }

    @Override
    public ServerLogs readLogs(String groupName, String serverName) {
        return new ServerLogs("", "");
    }

    @Override
    public UUID findDriverDigest(String driverName) {
        return null;
    }

    @Override
    public String describeDisks(ServerInstance instance) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setStartOrder(String groupName, StartOrder order) {
        startOrder = order;
    }

    @Override
    public boolean isFrozen(ServerInstance instance) {
        return false;
    }
}
