package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerDriver.StartOrder;
import dev.custody.servers.ServerInstance;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ShutdownOrderTest {
    private static final Duration STOP_GRACE = Duration.ofSeconds(30);

    private final ServerInstance database = createInstance("db");
    private final ServerInstance web = createInstance("web");
    private Duration elapsedTime = Duration.ZERO;
    private final ShutdownOrder order = new ShutdownOrder(() -> elapsedTime.toNanos());

    @Test
    void stopsDependencyAfterItsDependantOrAfterATimeout() {
        setDependencies("db");
        setDependencies("web", "db");
        assertThat(listStoppingInstances()).containsExactly(web);

        elapsedTime = STOP_GRACE;
        assertThat(listStoppingInstances()).containsExactly(web);
        elapsedTime = STOP_GRACE.plusSeconds(10);
        assertThat(listStoppingInstances()).containsExactly(database, web);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsAChainThroughAGroupWithoutAnInstanceOnThisHost(boolean isKnown) {
        setDependencies("db");
        if (isKnown) {
            setDependencies("orders", "db");
        }
        setDependencies("web", "orders");

        assertThat(listStoppingInstances()).containsExactly(web);
    }

    @Test
    void stopsUnrelatedGroupsTogether() {
        setDependencies("db");
        setDependencies("web");

        assertThat(listStoppingInstances()).containsExactly(database, web);
    }

    @Test
    @ExpectedToFail(
            value = "a host knows only the dependencies of its own groups",
            withExceptions = AssertionError.class)
    void followsAChainThatLeavesThisHostTwice() {
        setDependencies("db", "directory");
        // The group orders, on another host, starts after db.
        setDependencies("web", "orders");

        assertThat(listStoppingInstances()).containsExactly(web);
    }

    @Test
    void stopsTheGroupsOfACycleTogether() {
        setDependencies("db", "web");
        setDependencies("web", "db");

        assertThat(listStoppingInstances()).containsExactly(database, web);
    }

    @Test
    void waitsForTheOrderOfAdoptedInstancesUntilATimeout() {
        assertThat(listStoppingInstances()).isEmpty();

        elapsedTime = Duration.ofSeconds(10);
        assertThat(listStoppingInstances()).containsExactly(database, web);
    }

    private List<ServerInstance> listStoppingInstances() {
        List<ServerInstance> instances = List.of(database, web);
        return instances.stream()
                .filter(instance -> order.tryBeginStop(instance, STOP_GRACE, instances))
                .toList();
    }

    private void setDependencies(String groupName, String... dependencies) {
        order.setStartOrder(groupName, new StartOrder(Map.of("s", 1), List.of(dependencies)));
    }

    private static ServerInstance createInstance(String groupName) {
        return new ServerInstance(
                UUID.randomUUID(), groupName, "s", "test", 1, new DirectiveVersion(1, 1, 0), List.of(), null);
    }
}
