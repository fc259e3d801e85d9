package dev.custody.simulator;

import dev.custody.group.primary.Hooks;
import dev.custody.group.primary.ServerSupervisor;
import dev.custody.group.primary.StopResult;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.runtime.EventLoop;
import dev.custody.servers.FakeCommands;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Servers that take a random time to stop, which opens the interval between a point of no return and its seal. */
record SimulatedServers(EventLoop loop, Supplier<List<RegionHosts.Host>> hosts) implements ServerSupervisor {
    /** A server with this driver is reported as not stopped. */
    static final String UNRESPONSIVE_DRIVER = "unresponsive";

    @Override
    public void applyPlan(Plan plan, OwnerLog ownerLog, Consumer<StopResult> onStopped) {
        if (plan.goal() == Goal.STOPPED && !plan.servers().isEmpty()) {
            List<String> unstoppedNames = plan.servers().stream()
                    .filter(server -> UNRESPONSIVE_DRIVER.equals(server.driver()))
                    .map(ServerSpec::name)
                    .toList();
            loop.schedule(
                    Duration.ofMillis(loop.getRandom().nextInt(1_500)),
                    () -> onStopped.accept(new StopResult(unstoppedNames, List.of())));
        }
    }

    @Override
    public void withdrawPlan(UUID groupId) {}

    @Override
    public List<RegionHosts.Host> listRegionHosts() {
        return hosts.get();
    }

    @Override
    public Hooks getHooks() {
        return new FakeCommands();
    }

    @Override
    public boolean hasHosts(UUID groupId) {
        return false;
    }

    @Override
    public List<ServerCondition> listServersNotRunning(UUID groupId) {
        return List.of();
    }

    @Override
    public List<String> listRunningServers(UUID groupId) {
        return List.of();
    }

    @Override
    public String findRestartReason(UUID groupId, String host, String serverName) {
        return null;
    }

    @Override
    public Runnable freezeServer(String host, UUID groupId, ServerSpec server, Consumer<String> callback) {
        return () -> {};
    }

    @Override
    public Runnable predictFreeze(String host, UUID groupId, String serverName, Consumer<String> callback) {
        return () -> {};
    }

    @Override
    public void readLogs(String host, String groupName, String serverName, Consumer<ServerLogs> callback) {
        callback.accept(null);
    }
}
