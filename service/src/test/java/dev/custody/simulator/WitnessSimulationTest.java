package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec.OnIsolation;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlaps random faults of all three sites and of the paths between them, with a writer in each region. */
final class WitnessSimulationTest {
    private static final int FAULT_COUNT = 16;
    private static final int MAX_FAULT_SECONDS = 35;

    private final List<String> trace = new ArrayList<>();
    private WitnessFixture sites;
    private PairFixture pair;
    private RandomGenerator random;
    private double northClockRate;
    private long settingsVersion = 1;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulator.firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("simulator.seedCount", 16));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void holdAllowsOneWriterAndWritesResumeAfterTheFaults(long seed) {
        startSites(seed, OnIsolation.HOLD);
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            injectFault();
            sites.runFor(random.nextInt(10));
        }
        sites.runFor(MAX_FAULT_SECONDS);
        long healMillis = sites.getTimeMillis();
        sites.runFor(30);

        try {
            sites.checkSingleWriter();
            TimedWriter writer = sites.getSouthState() == CustodyState.ACTIVE ? sites.southWriter : sites.northWriter;
            assertThat(writer.listAcknowledgements().getLast().sentMillis()).isGreaterThan(healMillis);
        } catch (AssertionError failure) {
            throw new AssertionError("seed=%d:%n%s".formatted(seed, String.join("\n", trace)), failure);
        }
    }

    /** North keeps its quorum, and whenever it loses the witness, so does south. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void neverTakesOverWhileNorthReachesTheWitnessAsSouthDoes(long seed) {
        startSites(seed, OnIsolation.CONTINUE);
        for (int faultIndex = 0; faultIndex < FAULT_COUNT / 2; faultIndex++) {
            switch (random.nextInt(5)) {
                case 0, 1 -> cutLink();
                case 2 -> disturbWitness();
                case 3 -> pair.north.faults().injectSingleFault();
                default -> restartRegion(pair.south);
            }
            sites.runFor(random.nextInt(10));
        }
        sites.runFor(MAX_FAULT_SECONDS);

        assertThat(pair.south.awaitStatus(GROUP_NAME).state())
                .as("after %s", trace)
                .isEqualTo(CustodyState.STANDBY);
    }

    private void startSites(long seed, OnIsolation onIsolation) {
        sites = new WitnessFixture(seed, Duration.ofSeconds(seed % 2 == 0 ? 2 : 10), onIsolation);
        pair = sites.pair;
        random = pair.scheduler.getRandom();
        // A holder's slow clock is the unsafe direction.
        northClockRate = random.nextInt(4) == 0 ? 1.05 : 0.95;
        sites.witness.setClockRate(2 - northClockRate);
        sites.spare.setClockRate(2 - northClockRate);
        applyClockRates();
    }

    private void injectFault() {
        Site site = random.nextBoolean() ? pair.north : pair.south;
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> cutLink();
            case 3, 4 -> cutWitnessPath(pair.north);
            case 5 -> cutWitnessPath(site);
            case 6, 7 -> disturbWitness();
            case 8 -> pauseNode(site.region().chooseNode());
            case 9 -> restartRegion(site);
            case 10 -> site.faults().injectSingleFault();
            default -> replaceWitness(site);
        }
    }

    private void cutLink() {
        int direction = random.nextInt(4);
        for (String north : pair.north.region().listNodeNames()) {
            for (String south : pair.south.region().listNodeNames()) {
                if (direction != 0) {
                    pair.link.blockRoute(north, south);
                }
                if (direction != 1) {
                    pair.link.blockRoute(south, north);
                }
            }
        }
        scheduleRepair("cut the link, direction=" + direction, pair.link::healPartitions);
    }

    private void cutWitnessPath(Site site) {
        String region = site.region().getName();
        boolean isOneWay = random.nextInt(4) == 0;
        List<SimulatedWitness> witnesses = List.of(sites.witness, sites.spare);
        for (SimulatedWitness witness : witnesses) {
            if (isOneWay) {
                witness.dropReplies(region);
            } else {
                witness.cutPath(region);
            }
        }
        scheduleRepair(
                "cut %s from the witness, isOneWay=%s".formatted(region, isOneWay),
                () -> witnesses.forEach(witness -> witness.healPath(region)));
    }

    private void disturbWitness() {
        SimulatedWitness witness = sites.witness;
        SimulatedEventLoop loop = witness.getLoop();
        int kind = random.nextInt(4);
        if (kind == 0) {
            loop.pause();
            scheduleRepair("pause the witness", loop::resume);
            return;
        }
        loop.kill();
        scheduleRepair("kill the witness, kind=" + kind, () -> {
            if (kind == 1) {
                witness.wipeDisk();
            } else if (kind == 2) {
                witness.rollBackDisk();
            }
            witness.restartProcess();
        });
    }

    private void pauseNode(SimulatedNode node) {
        SimulatedEventLoop loop = node.getProcess().loop();
        loop.pause();
        scheduleRepair("pause " + node.getName(), loop::resume);
    }

    private void restartRegion(Site site) {
        List<SimulatedNode> nodes = site.region().listNodes().stream()
                .filter(SimulatedNode::isAlive)
                .toList();
        nodes.forEach(SimulatedNode::crash);
        scheduleRepair("crash " + site.region().getName(), () -> nodes.forEach(SimulatedNode::start));
    }

    /** {@code first} gets the change at once, and the other region later. */
    private void replaceWitness(Site first) {
        long version = ++settingsVersion;
        String address = random.nextBoolean() ? WitnessFixture.ADDRESS : WitnessFixture.SPARE_ADDRESS;
        sites.changeWitness(first, version, address);
        scheduleRepair(
                "change the witness to %s in %s"
                        .formatted(address, first.region().getName()),
                () -> {
                    if (version == settingsVersion) {
                        sites.changeWitness(first.equals(pair.north) ? pair.south : pair.north, version, address);
                    }
                });
    }

    /** Repeats, so that restarted nodes get their region's rate. */
    private void applyClockRates() {
        pair.north.region().listNodes().forEach(node -> node.getProcess().loop().setClockRate(northClockRate));
        pair.south.region().listNodes().forEach(node -> node.getProcess().loop().setClockRate(2 - northClockRate));
        pair.scheduler.schedule(Duration.ofSeconds(1), this::applyClockRates);
    }

    private void scheduleRepair(String fault, Runnable repair) {
        Duration duration = pair.scheduler.drawDuration(Duration.ZERO, Duration.ofSeconds(MAX_FAULT_SECONDS));
        trace.add("%7d ms  %s, for %d ms".formatted(sites.getTimeMillis(), fault, duration.toMillis()));
        pair.scheduler.schedule(duration, repair);
    }
}
