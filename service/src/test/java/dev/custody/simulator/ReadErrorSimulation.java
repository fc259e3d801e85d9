package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.simulation.Scheduler;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Reads of some kinds of files fail for a while on all replicas of a region at once, while they rewrite their logs and a client
 * reads. No stored byte changes, so afterwards every block must be readable, and no replica may stay marked as damaged.
 */
final class ReadErrorSimulation implements SeededRun {
    private static final int DISK_BYTES = 4 << 20;
    private static final int ROUND_COUNT = 3;

    private final List<String> trace = new ArrayList<>();
    private final PairFixture pair;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private byte[] expected = new byte[DISK_BYTES];

    ReadErrorSimulation(long seed) {
        pair = new PairFixture(seed, DISK_BYTES);
        scheduler = pair.scheduler;
        random = scheduler.getRandom();
    }

    @Override
    public List<String> getTrace() {
        return trace;
    }

    @Override
    public void run() {
        writeRanges();
        pair.awaitMirrored();
        if (random.nextBoolean()) {
            trace.add("cut the link, which retains the fork");
            pair.cutLink();
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            SimulatedNode absentNode =
                    random.nextInt(4) == 0 ? pair.listFollowers(pair.north).getLast() : null;
            if (absentNode != null) {
                trace.add("crash " + absentNode.getName());
                absentNode.crash();
            }
            writeRanges();
            injectReadErrors(absentNode);
            if (random.nextInt(3) == 0) {
                trace.add("restart the region");
                pair.restartRegion(pair.north, _ -> {});
            }
            scheduler.runFor(Duration.ofSeconds(60));
            pair.north.awaitFullReplication();
            pair.north.confirmRestartIfCutOff(GROUP_NAME);
            assertThat(pair.north.awaitStatus(GROUP_NAME).damagedReplicas()).isEmpty();
            // During a cut, unmanaged writers wait for an operator after a log comparison.
            pair.north.clearAttachments(GROUP_NAME);
            var disk = new ModelDisk(pair.north, GROUP_NAME, null, expected);
            disk.checkAll();
            disk.close();
        }
    }

    private void writeRanges() {
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, expected);
        for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
            int length = 1 + random.nextInt(64 << 10);
            disk.writeDenseRange(random.nextInt(DISK_BYTES - length), length);
        }
        expected = disk.copyContent();
        disk.close();
    }

    private void injectReadErrors(SimulatedNode absentNode) {
        scheduler.runFor(scheduler.drawDuration(Duration.ZERO, Duration.ofSeconds(6)));
        List<FileKind> kinds =
                Stream.of(FileKind.values()).filter(_ -> random.nextInt(3) > 0).toList();
        var attachment = BackupFixture.attachDisk(pair.north, GROUP_NAME, null);
        if (absentNode != null) {
            absentNode.start();
        }
        trace.add("reads fail in kinds=" + kinds);
        List<SimulatedNode> nodes = pair.north.region().listNodes();
        nodes.forEach(node ->
                node.getVolume().setReadErrors(name -> kinds.stream().anyMatch(kind -> kind.matchesName(name))));
        for (int remaining = 1 + random.nextInt(20); remaining > 0; remaining--) {
            int offset = random.nextInt(4) << 20;
            pair.north.region().callGroup(GROUP_NAME, new GroupRequest.Read(attachment, offset, 1 << 20));
            scheduler.runFor(Duration.ofSeconds(1));
        }
        nodes.forEach(node -> node.getVolume().setReadErrors(_ -> false));
    }
}
