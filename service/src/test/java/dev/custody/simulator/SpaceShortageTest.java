package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SpaceShortageTest {
    private static final Duration SHORT_SHORTAGE = Duration.ofSeconds(3);

    private final PairFixture pair = new PairFixture();

    @Test
    void delaysAWriteDuringEachShortShortage() {
        for (int round = 0; round < 3; round++) {
            fillVolumes();
            CompletableFuture<Void> written = pair.startWrite(pair.north, 4096);
            pair.scheduler.runFor(SHORT_SHORTAGE);
            assertThat(written).isNotDone();

            pair.north.region().listNodes().forEach(SimulatedNode::freeVolume);

            pair.awaitWrite(written);
        }
    }

    @Test
    void waitsForSpaceWithoutResendingTheWrite() {
        List<GroupMessage.Call> writeCalls = new ArrayList<>();
        pair.north.region().getNetwork().setDropFilter(message -> {
            if (message instanceof GroupMessage.Call call && call.request() instanceof GroupRequest.Write) {
                writeCalls.add(call);
            }
            return false;
        });
        fillVolumes();
        CompletableFuture<Void> written = pair.startWrite(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(written).isNotDone();

        pair.north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.awaitWrite(written);

        assertThat(writeCalls).hasSize(1);
    }

    @Test
    void refusesAWriteOnceTheShortageHasLasted() {
        var disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[4096]);
        fillVolumes();

        assertThat(disk.tryWrite()).isEqualTo(DiskError.NO_SPACE);
    }

    @Test
    void delaysAWriteInANewShortageAlthoughThePreviousWriteWasRefused() {
        var disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[4096]);
        fillVolumes();
        assertThat(disk.tryWrite()).isEqualTo(DiskError.NO_SPACE);
        pair.north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        fillVolumes();
        CompletableFuture<Void> written = pair.startWrite(pair.north, 4096);
        pair.scheduler.runFor(SHORT_SHORTAGE);
        assertThat(written).isNotDone();

        pair.north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.awaitWrite(written);
    }

    @Test
    void stopsReportingProtectionAsSoonAsTheStandbyIsFull() {
        pair.south.region().listNodes().forEach(SimulatedNode::fillVolume);
        pair.writeBytes(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).protection()).isEqualTo(Protection.STANDBY_FULL);
    }

    private void fillVolumes() {
        pair.north.region().listNodes().forEach(SimulatedNode::fillVolume);
        pair.scheduler.runFor(Duration.ofMillis(100));
    }
}
