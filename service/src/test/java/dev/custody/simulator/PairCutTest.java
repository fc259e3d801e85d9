package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node has no connection with a group's primary, and the third node reaches both. */
final class PairCutTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final PairFixture pair = new PairFixture();

    @ParameterizedTest
    @CsvSource(textBlock = """
        # blocksRequests, blocksResponses
        true,             true
        true,             false
        false,            true
        """)
    void answersCallsAndDiskRequestsThroughTheThirdNode(boolean blocksRequests, boolean blocksResponses) {
        SimulatedNode primary = pair.findPrimary(pair.north);
        SimulatedNode caller = pair.north.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .findFirst()
                .orElseThrow();
        if (blocksRequests) {
            pair.north.region().getNetwork().blockRoute(caller.getName(), primary.getName());
        }
        if (blocksResponses) {
            pair.north.region().getNetwork().blockRoute(primary.getName(), caller.getName());
        }
        byte[] data = new byte[16 << 10];
        pair.scheduler.getRandom().nextBytes(data);

        CompletableFuture<?> status = caller.getProcess()
                .client()
                .call(Names.deriveGroupId(GROUP_NAME), new GroupRequest.GetStatus(), TIMEOUT);
        var image = new CompletableFuture<byte[]>();
        var disks = new DiskSet(
                caller.getProcess(), () -> image.completeExceptionally(new AssertionError("a disk request failed")));
        disks.attachDisks(
                GROUP_NAME,
                null,
                null,
                () -> disks.write(0, 0, data.length, data, () -> disks.readImage(image::complete)));
        pair.scheduler.runFor(TIMEOUT);

        assertThat(List.of(status, image))
                .allSatisfy(future -> assertThat(future).isCompleted());
        assertThat(image.join()).startsWith(data);
    }
}
