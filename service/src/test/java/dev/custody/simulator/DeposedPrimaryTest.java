package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The random schedule reads through a primary that does not know of its successor in only 1 of 500 seeds. */
final class DeposedPrimaryTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void answersNoReadUntilItHasLearnedOfItsSuccessor() {
        SimulatedRegion region = pair.north.region();
        SimulatedNode deposed = pair.findPrimary(pair.north);
        DiskSet reader = new DiskSet(deposed.getProcess(), () -> {});
        var attached = new CompletableFuture<Void>();
        reader.attachDisks(GROUP_NAME, null, null, () -> attached.complete(null));
        pair.scheduler.runUntil("the reader has attached", attached::isDone, Site.RECOVERY_TIMEOUT);
        region.getCatalog().setConnected(deposed.getName(), false);
        region.getNetwork()
                .partitionNodes(
                        List.of(deposed.getName()),
                        region.listNodeNames().stream()
                                .filter(name -> !name.equals(deposed.getName()))
                                .toList());
        pair.scheduler.runUntil(
                "a failover", () -> !pair.findPrimary(pair.north).equals(deposed), Site.RECOVERY_TIMEOUT);
        byte[] data = {1, 2, 3};
        pair.awaitWrite(pair.startWrite(pair.north, 0, data));

        var image = new CompletableFuture<byte[]>();
        reader.readImage(image::complete);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        region.getNetwork().healPartitions();
        region.getCatalog().setConnected(deposed.getName(), true);
        pair.scheduler.runUntil("the read is answered", image::isDone, Site.RECOVERY_TIMEOUT);

        assertThat(image.join()).startsWith(data);
    }
}
