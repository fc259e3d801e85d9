package dev.custody.mirror;

import static dev.custody.mirror.MirrorModel.RPO_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorModel.Group;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WriteThrottleTest {
    private static final long LINK_BYTES_PER_SECOND = 50_000_000;
    private static final long LIGHT_BYTES_PER_SECOND = 40_960;

    private final MirrorModel model = new MirrorModel(LINK_BYTES_PER_SECOND);

    /** With 100 groups, each sees one acknowledgement every 1.5 s. */
    @ParameterizedTest
    @CsvSource({"1, 10", "6, 10", "24, 15", "100, 45"})
    void settlesAtEqualSharesOfLinkRate(int groupCount, int tolerancePercent) {
        List<Group> groups = addGroups(groupCount, 3 * LINK_BYTES_PER_SECOND / groupCount);

        model.runSeconds(180);

        long shareBytes = LINK_BYTES_PER_SECOND / groupCount;
        long toleranceBytes = shareBytes * tolerancePercent / 100;
        for (Group group : groups) {
            assertThat(group.bytesBySecond.subList(120, 180))
                    .allMatch(byteCount -> Math.abs(byteCount - shareBytes) <= toleranceBytes);
            assertThat(group.maxAgeMillis).isLessThan(groupCount == 1 ? RPO_MILLIS / 2 : RPO_MILLIS * 2 / 3);
        }
    }

    /** Covers every phase of the delta that is under way at the drop. */
    static IntStream listDropSeconds() {
        return IntStream.range(100, 108);
    }

    @ParameterizedTest
    @MethodSource("listDropSeconds")
    void holdsObjectiveWithoutStallOrSlowingLightGroupsWhenLinkDropsToOneThird(int dropSeconds) {
        List<Group> heavyGroups = addGroups(6, LINK_BYTES_PER_SECOND / 2);
        List<Group> lightGroups = addGroups(50, LIGHT_BYTES_PER_SECOND);
        model.runSeconds(dropSeconds);

        model.setLinkRate(LINK_BYTES_PER_SECOND / 3);
        model.runSeconds(120);

        long shareBytes = (LINK_BYTES_PER_SECOND / 3 - 50 * LIGHT_BYTES_PER_SECOND) / 6;
        for (Group group : heavyGroups) {
            assertThat(group.bytesBySecond).allMatch(byteCount -> byteCount > shareBytes * 4 / 10);
            assertThat(group.maxAgeMillis).isLessThan(RPO_MILLIS * 5 / 6);
        }
        assertThat(lightGroups).allMatch(group -> group.delayedTickCount == 0);
        assertThat(lightGroups).noneMatch(group -> group.throttle.isPacing());
    }

    @Test
    void holdsObjectiveAgainstWriterAtTwentyTimesLinkRate() {
        Group group = model.addGroup(20 * LINK_BYTES_PER_SECOND);

        model.runSeconds(120);

        assertThat(group.maxAgeMillis).isLessThan(RPO_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"1, 95", "6, 95", "100, 80"})
    void neverDelaysWritersBelowLinkRate(int groupCount, int linkPercent) {
        List<Group> groups = addGroups(groupCount, LINK_BYTES_PER_SECOND * linkPercent / 100 / groupCount);

        model.runSeconds(300);

        assertThat(groups).allMatch(group -> group.delayedTickCount == 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 90", "16, 60", "16, 80", "100, 50"})
    void neverDelaysWritersBelowLinkRateAfterCut(int groupCount, int linkPercent) {
        List<Group> groups = addGroups(groupCount, LINK_BYTES_PER_SECOND * linkPercent / 100 / groupCount);
        model.runSeconds(10);

        model.cutLinkForSeconds(20);
        model.runSeconds(300);

        assertThat(groups).allMatch(group -> group.delayedTickCount == 0);
        assertThat(groups).allMatch(group -> group.getAgeMillis() < RPO_MILLIS / 5);
    }

    @ParameterizedTest
    @CsvSource({"1, 110", "1, 300", "1, 2000", "16, 110", "16, 300"})
    void holdsObjectiveAgainstWritersThatSpeedUpAfterCut(int groupCount, int linkPercent) {
        List<Group> groups = addGroups(groupCount, LINK_BYTES_PER_SECOND / 2 / groupCount);
        model.cutLinkForSeconds(30);

        groups.forEach(group -> group.offeredBytesPerSecond = LINK_BYTES_PER_SECOND * linkPercent / 100 / groupCount);
        model.runSeconds(300);

        assertThat(groups).allSatisfy(group -> assertThat(group.maxAgeMillis).isLessThan(RPO_MILLIS * 5 / 6));
        assertThat(groups).allMatch(group -> group.getAgeMillis() < RPO_MILLIS / 3);
    }

    @Test
    void neverDelaysBurstsThatLinkAbsorbs() {
        Group group = model.addGroup(0);

        for (int burstIndex = 0; burstIndex < 20; burstIndex++) {
            group.offeredBytesPerSecond = 4 * LINK_BYTES_PER_SECOND;
            model.runSeconds(1);
            group.offeredBytesPerSecond = LIGHT_BYTES_PER_SECOND;
            model.runSeconds(4);
        }

        assertThat(group.delayedTickCount).isZero();
    }

    @Test
    void drainsBacklogOfManyObjectivesAtHalfLinkRate() {
        Group group = model.addGroup(3 * LINK_BYTES_PER_SECOND);
        group.minBytesPerSecond = WriteThrottle.UNLIMITED;
        model.runSeconds(150);
        assertThat(group.delayedTickCount).isZero();

        group.minBytesPerSecond = 0;
        model.runSeconds(700);

        assertThat(group.bytesBySecond).allMatch(byteCount -> byteCount > LINK_BYTES_PER_SECOND * 4 / 10);
        assertThat(group.getBacklogBytes()).isLessThan(10 * LINK_BYTES_PER_SECOND);
    }

    @Test
    void keepsMinimumRateWhileNothingIsDelivered() {
        Group group = model.addGroup(LINK_BYTES_PER_SECOND);
        group.minBytesPerSecond = 1_000_000;
        model.setLinkRate(0);

        model.runSeconds(60);

        assertThat(group.bytesBySecond.subList(30, 60)).allMatch(byteCount -> Math.abs(byteCount - 1_000_000) < 10_000);
    }

    @Test
    void releasesWaitingWritesWhenLimitIsLifted() {
        Group group = model.addGroup(3 * LINK_BYTES_PER_SECOND);
        model.runSeconds(60);
        assertThat(group.waitingCount).isPositive();
        assertThat(group.throttle.isPacing()).isTrue();

        group.throttle.advance(60_000, null, 0);
        group.admitWrites();

        assertThat(group.waitingCount).isZero();
        assertThat(group.throttle.isPacing()).isFalse();
    }

    private List<Group> addGroups(int groupCount, long offeredBytesPerSecond) {
        return Stream.generate(() -> model.addGroup(offeredBytesPerSecond))
                .limit(groupCount)
                .toList();
    }
}
