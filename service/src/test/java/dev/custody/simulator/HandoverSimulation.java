package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.DiskSpec;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Hands an external server over between random gateways while nodes fail. The guest's connections must write for as long as
 * their gateway lives, and no connection that it has left may write to any disk.
 */
final class HandoverSimulation implements SeededRun {
    private final Deployment deployment;
    private final RandomGenerator random;
    private final Site site;
    private final MigrationFixture migrations;
    private final List<GuestConnections> fencedConnections = new ArrayList<>();
    private GuestConnections guest;

    private enum Ending {
        FIRST_WRITE,
        COMPLETION,
        CANCELLATION,
        RECONNECTION
    }

    HandoverSimulation(long seed) {
        deployment = new Deployment(seed, List.of());
        random = deployment.scheduler.getRandom();
        site = deployment.north;
        migrations = new MigrationFixture(site);
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        List<DiskSpec> disks = GuestConnections.DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, 4096))
                .toList();
        var server = new ServerSpec("db", 1, null, Map.of(), Map.of(), disks);
        deployment.applySpec(
                site,
                Deployment.replaceServers(Deployment.createSpec(GROUP_NAME, 60_000, true), List.of(server), null));
        site.awaitFullReplication();
        reconnectGuest();

        site.faults().start(Duration.ofSeconds(10 + random.nextInt(60)));
        for (int remainingCount = 15; remainingCount > 0; remainingCount--) {
            runHandover();
            // These writes come first, because the guest's next write would fence them too.
            fencedConnections.forEach(fenced -> assertThat(fenced.countWritableDisks())
                    .as("disks that a fenced guest wrote")
                    .isZero());
            checkGuestWrites();
        }
        deployment.stopFaults();
    }

    private void runHandover() {
        SimulatedNode node = site.region().chooseNode();
        Ending ending = List.of(Ending.values()).get(random.nextInt(Ending.values().length));
        deployment.record("hand over to %s, with ending=%s".formatted(node.getName(), ending));
        assertThat(migrations.changeServer(ServerAction.DECLARE_HANDOVER, node.getName()))
                .isNull();
        var target = new GuestConnections(site, node, "@1");
        deployment.runUpTo(2_000);
        assertThat(guest.countWritableDisks() == 2 || !guest.isConnected())
                .as("the source writes")
                .isTrue();
        deployment.runUpTo(2_000);
        if (!target.isConnected() || ending == Ending.CANCELLATION) {
            assertThat(migrations.changeServer(ServerAction.CANCEL_HANDOVER, null))
                    .isNull();
            fencedConnections.add(target);
            return;
        }
        if (ending == Ending.RECONNECTION) {
            reconnectGuest();
            fencedConnections.add(target);
            assertThat(target.countWritableDisks())
                    .as("disks that a replaced target wrote")
                    .isZero();
            assertThat(migrations.changeServer(ServerAction.COMPLETE_HANDOVER, null))
                    .contains("cancelled");
            return;
        }
        if (ending == Ending.COMPLETION || !target.tryWrite(random.nextInt(2))) {
            assertThat(ending == Ending.COMPLETION || !target.isConnected())
                    .as("the target's first write succeeds")
                    .isTrue();
            String refusal = migrations.changeServer(ServerAction.COMPLETE_HANDOVER, null);
            if (refusal != null) {
                assertThat(target.isConnected())
                        .as("the target is connected after refusal=%s", refusal)
                        .isFalse();
                assertThat(migrations.changeServer(ServerAction.CANCEL_HANDOVER, null))
                        .isNull();
                fencedConnections.add(target);
                return;
            }
        }
        assertThat(migrations.changeServer(ServerAction.CANCEL_HANDOVER, null)).contains("already fenced");
        fencedConnections.add(guest);
        guest = target;
    }

    private void checkGuestWrites() {
        if (guest.countWritableDisks() < 2) {
            assertThat(guest.isConnected())
                    .as("the gateway of the failed write is alive")
                    .isFalse();
            reconnectGuest();
        }
    }

    private void reconnectGuest() {
        do {
            deployment.runUpTo(500);
            guest = new GuestConnections(site, site.region().chooseNode(), "@1");
        } while (guest.countWritableDisks() < 2);
    }
}
