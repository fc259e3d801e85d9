package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a takeover, and the status after it, say about the writes that may be missing. */
class RecoveryReportTest {
    private static final Duration IDLE_DURATION = Duration.ofMinutes(5);

    private final PairFixture pair = new PairFixture();

    @Test
    void lagIsUnknownUntilPeerFollowsTakeover() {
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);

        pair.runJob(pair.south, JobAction.TAKEOVER);

        Status status = pair.south.awaitStatus(GROUP_NAME);
        assertThat(status.lagSeconds()).isNull();
        assertThat(status.ageSeconds()).isNull();
        pair.link.healPartitions();
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleGroupReportsTimeSinceLastExchange(boolean restartsStandby) {
        pair.scheduler.runFor(IDLE_DURATION);
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        if (restartsStandby) {
            pair.restartRegion(pair.south, _ -> {});
        }

        assertThat(takeOverAndReadAgeSeconds()).isBetween(10.0, 60.0);
    }

    @Test
    void exchangeDoesNotHideUnmirroredWrite() {
        pair.scheduler.runFor(IDLE_DURATION);
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        pair.writeBytes(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(100));

        assertThat(takeOverAndReadAgeSeconds()).isBetween(100.0, 102.0);
    }

    @ParameterizedTest
    @CsvSource({"120, 0", "0, -120"})
    void ageIgnoresTheWallClocks(int senderOffsetSeconds, int standbyStepSeconds) {
        pair.findPrimary(pair.north).getProcess().loop().stepWallClock(Duration.ofSeconds(senderOffsetSeconds));
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        pair.findPrimary(pair.south).getProcess().loop().stepWallClock(Duration.ofSeconds(standbyStepSeconds));
        pair.scheduler.runFor(Duration.ofSeconds(45));

        assertThat(takeOverAndReadAgeSeconds()).isBetween(45.0, 48.0);
    }

    @Test
    void takeoverSaysThatTheGroupWasAlreadyActive() {
        pair.cutLink();

        assertThat(pair.north
                        .runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                        .message())
                .isEqualTo(
                        "active at epoch 3; it was already active at epoch 1, and counts as possibly split until south follows");
    }

    private double takeOverAndReadAgeSeconds() {
        String message = pair.south
                .runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                .message();
        Matcher matcher = Pattern.compile("([0-9.]+) s earlier|at (\\S+) by a clock of south")
                .matcher(message);
        assertThat(matcher.find()).as(message).isTrue();
        if (matcher.group(1) != null) {
            return Double.parseDouble(matcher.group(1));
        }
        long nowMillis = pair.findPrimary(pair.south).getProcess().loop().getWallClockMillis();
        return (nowMillis - Instant.parse(matcher.group(2)).toEpochMilli()) / 1000.0;
    }
}
