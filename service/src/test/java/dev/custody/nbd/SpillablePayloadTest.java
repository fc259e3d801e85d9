package dev.custody.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each write stalls, and reserves a fifth of the shard's memory. */
final class SpillablePayloadTest {
    private static final int RESERVED_BYTES = 31 << 20;
    private static final byte[] DATA = {1, 2, 3};

    private static final class IdleClient implements ShardMemory.Client {
        @Override
        public void scheduleRetry() {}

        @Override
        public void closeIfStalled() {}
    }

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final ShardMemory memory = new ShardMemory(loop);

    private SpillDirectory directory;
    private ShardMemory.Reservation firstReservation;
    private SpillablePayload firstWrite;
    private long availableBytes = 1 << 20;
    private int groupCount;

    @BeforeEach
    void fillMemory(@TempDir Path path) throws IOException {
        directory = SpillDirectory.openDirectory(loop, path, () -> availableBytes);
        firstReservation = reserveMemory();
        firstWrite = new SpillablePayload(DATA, firstReservation, directory);
        startWrites(4);
    }

    @Test
    void reloadsSpilledDataRepeatedlyWhileLaterWritesFillTheMemoryOfAFullVolume() {
        startWrites(4);
        availableBytes = 0;

        for (int sendCount = 0; sendCount < 2; sendCount++) {
            assertThat(firstWrite.tryAcquireData(() -> {})).isNull();
            scheduler.runFor(Duration.ofMinutes(1));

            assertThat(firstWrite.tryAcquireData(() -> {})).isEqualTo(DATA);
            firstWrite.releaseData();
        }
    }

    @Test
    void recyclesAPooledBufferOnceItIsSpilledAndNoLongerBeingSent() {
        byte[] data = new byte[64 << 10];
        scheduler.getRandom().nextBytes(data);
        BlockBuffer buffer = loop.allocateBuffer(data.length);
        buffer.getContent().put(data);
        var payload = new SpillablePayload(BlockBatch.indexBlocks(buffer), reserveMemory(), directory);
        BlockBatch sentBlocks = payload.tryAcquireBlocks();
        payload.releaseData();

        startWrites(5);

        assertThat(payload.tryAcquireBlocks()).isNull();
        assertThat(sentBlocks.copyData()).isEqualTo(data);
        sentBlocks.releaseData();
        assertThat(scheduler.getBuffers().countOpenBuffers()).isZero();
        assertThat(payload.tryAcquireData(() -> {})).isNull();
        scheduler.runFor(Duration.ofMinutes(1));
        assertThat(payload.tryAcquireData(() -> {})).isEqualTo(data);
    }

    @Test
    void grantsMemoryBesideStalledWritesOnAFullVolume() {
        availableBytes = 0;

        assertThat(reserveMemory()).isNotNull();
    }

    @Test
    void servesLargeRequestsInTurnWhileWritesOfGroupsThatHaveStalledSinceTheirAdmissionWait() {
        availableBytes = 0;
        ShardMemory.Account stalledAccount = openAccount();
        var admissionCount = new AtomicInteger();
        Consumer<Runnable> admitOnce = onAdmitted -> {
            if (admissionCount.incrementAndGet() == 1) {
                loop.execute(onAdmitted);
            }
        };
        assertThat(stalledAccount.tryReserve(RESERVED_BYTES, admitOnce)).isNull();

        for (int requestCount = 0; requestCount < 3; requestCount++) {
            ShardMemory.Reservation reservation = reserveMemory();
            assertThat(reservation).isNotNull();
            reservation.releaseReservation();
        }
        assertThat(stalledAccount.tryReserve(RESERVED_BYTES, admitOnce)).isNull();
    }

    @Test
    void grantsTheMemoryOfAnAnsweredWriteToARequestThatAlsoWaitsForTheOverflow() {
        availableBytes = 0;
        ShardMemory.Reservation overflowReservation = reserveMemory();
        ShardMemory.Account account = openAccount();
        assertThat(account.tryReserve(RESERVED_BYTES, loop::execute)).isNull();
        scheduler.runFor(Duration.ofMinutes(1));
        assertThat(account.tryReserve(RESERVED_BYTES, loop::execute)).isNull();

        firstWrite.discardPayload();
        firstReservation.releaseReservation();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(account.tryReserve(RESERVED_BYTES, loop::execute)).isNotNull();

        overflowReservation.releaseReservation();
        assertThat(reserveMemory()).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "a write that stalls in the overflow cannot be spilled either",
            withExceptions = AssertionError.class)
    void grantsMemoryAfterAnotherGroupHasStalledInTheOverflow() {
        availableBytes = 0;
        startWrite();

        assertThat(reserveMemory()).isNotNull();
    }

    private ShardMemory.Account openAccount() {
        return memory.openAccount(new UUID(0, ++groupCount), new IdleClient());
    }

    private void startWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            startWrite();
        }
    }

    private SpillablePayload startWrite() {
        return new SpillablePayload(DATA, reserveMemory(), directory);
    }

    /** Returns null if a new group gets no memory within a minute. */
    private ShardMemory.Reservation reserveMemory() {
        ShardMemory.Account account = openAccount();
        ShardMemory.Reservation reservation = account.tryReserve(RESERVED_BYTES, loop::execute);
        scheduler.runFor(Duration.ofMinutes(1));
        return reservation != null ? reservation : account.tryReserve(RESERVED_BYTES, loop::execute);
    }
}
