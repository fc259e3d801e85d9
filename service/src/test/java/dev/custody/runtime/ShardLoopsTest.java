package dev.custody.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShardLoopsTest {
    private final Queue<Throwable> fatalFailures = new ConcurrentLinkedQueue<>();

    @AutoClose
    private final ShardLoops loops = new ShardLoops(fatalFailures::add);

    private final NettyEventLoop loop = loops.getLoop(0);

    @Test
    void passesEveryEscapingExceptionToTheFatalHandler() {
        loop.execute(() -> throwDefect("task"));
        loop.schedule(Duration.ofMillis(1), () -> throwDefect("timer"));
        loop.runInBackground(() -> throwDefect("work"), _ -> throwDefect("callback of failed work"));
        loop.runInBackground(() -> 1, _ -> throwDefect("callback"));

        await().until(() -> fatalFailures.size() >= 4);
        assertThat(fatalFailures)
                .map(Throwable::getMessage)
                .containsExactlyInAnyOrder("task", "timer", "work", "callback");
    }

    @Test
    void runsShortWorkWhileMuchLongWorkIsBlocked() {
        var release = new CompletableFuture<Boolean>();
        for (int taskIndex = 0; taskIndex < 100; taskIndex++) {
            loop.runInBackground(release::join, _ -> {});
        }
        var ranOnTheExpectedThreads = new CompletableFuture<Boolean>();

        loop.runInBackground(
                loop::isCurrentThread,
                workOnLoop -> ranOnTheExpectedThreads.complete(!workOnLoop && loop.isCurrentThread()));

        try {
            assertThat(ranOnTheExpectedThreads)
                    .succeedsWithin(Duration.ofSeconds(30))
                    .isEqualTo(true);
        } finally {
            release.complete(true);
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # intervalMillis, nowMillis, expectedDelayMillis
            100,  1000, 100
            100,  1049, 51
            100,  1050, 150
            100,  -30,  130
            5000, 1124, 4876
            5000, 1125, 5125
            """)
    void alignsRepeatedTimers(long intervalMillis, long nowMillis, long expectedDelayMillis) {
        assertThat(NettyEventLoop.alignDelay(
                        Duration.ofMillis(intervalMillis),
                        Duration.ofMillis(nowMillis).toNanos()))
                .hasMillis(expectedDelayMillis);
    }

    /** A slow machine only lowers the count. */
    @Test
    void runsTimerDuringEndlessChainOfTasks() {
        var taskCount = new AtomicInteger();
        var taskCountAtTimer = new CompletableFuture<Integer>();

        loop.execute(() -> {
            loop.schedule(Duration.ZERO, () -> taskCountAtTimer.complete(taskCount.get()));
            repeatSlowTask(taskCount, taskCountAtTimer);
        });

        assertThat(taskCountAtTimer.join()).isLessThan(5);
    }

    private void repeatSlowTask(AtomicInteger taskCount, CompletableFuture<?> stopSignal) {
        if (!stopSignal.isDone()) {
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
            taskCount.incrementAndGet();
            loop.execute(() -> repeatSlowTask(taskCount, stopSignal));
        }
    }

    @Test
    void namesTheAddressThatCannotBeBound() {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var address = (InetSocketAddress) loops.openListener(anyPort, _ -> {}).localAddress();

        assertThatThrownBy(() -> loops.openListener(address, _ -> {}))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(":" + address.getPort());
    }

    private static int throwDefect(String message) {
        throw new IllegalStateException(message);
    }
}
