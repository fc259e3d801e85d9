package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Blocks;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PointSchedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs random changes of spec, restores, reseeds, splits and deletions, against a model of the points that must still exist. */
class PointRetentionModelTest {
    private static final int STEP_COUNT = 16;
    private static final List<Duration> KEEPS = List.of(Duration.ofHours(2), Duration.ofDays(3), Duration.ofDays(20));

    private enum Step {
        APPLY,
        RESTORE,
        RESEED,
        SPLIT,
        REUSE_NAME,
        RESTART,
        WAIT
    }

    /** The retention counts from the next point, so counting it from the point's own time gives a lower bound. */
    private static final class ModelPoint {
        long timeMillis;
        long keepMillis;
        long minExpiryMillis;
        int groupNumber;
    }

    private final PointFixture fixture = new PointFixture(KEEPS.getFirst());
    private final PairFixture pair = fixture.pair;
    private final Map<String, ModelPoint> pointsById = new HashMap<>();
    private Site active = fixture.north;
    private Site standby = fixture.south;
    private long keepMillis = KEEPS.getFirst().toMillis();
    private int groupNumber;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void keepsEveryPointThatTheModelRetains(int seed) {
        var random = new Random(seed);
        List<Step> steps = new ArrayList<>();
        fixture.disk.close();
        while (steps.size() < STEP_COUNT) {
            takePoint(keepMillis);
            steps.add(Step.values()[random.nextInt(Step.values().length)]);
            runStep(steps.getLast(), random);
            awaitCopies();
            fixture.skipTime(Duration.ofHours(random.nextInt(30)));
            List<String> expectedIds =
                    pointsById.keySet().stream().filter(this::isRetained).toList();
            fixture.sites.forEach(site -> assertThat(fixture.listIds(site))
                    .as("points in %s after %s", site.region().getName(), steps)
                    .containsAll(expectedIds));
        }
        fixture.skipTime(KEEPS.getLast().plusDays(1));
        fixture.sites.forEach(site ->
                assertThat(fixture.listIds(site)).as("points after %s", steps).hasSize(1));
    }

    private void runStep(Step step, Random random) {
        long otherKeepMillis = KEEPS.get(random.nextInt(KEEPS.size())).toMillis();
        GroupSpec otherSpec = active.awaitDetail(GROUP_NAME)
                .spec()
                .withRecoveryPoints(List.of(
                        new PointSchedule(random.nextLong(7, 11) * 1_000, otherKeepMillis, random.nextBoolean())));
        switch (step) {
            case APPLY -> {
                BackupFixture.applySpec(active, otherSpec);
                recordKeep(otherKeepMillis);
            }
            case RESTORE -> {
                List<String> pointIds = fixture.listIds(active);
                completeJob(
                        active,
                        JobAction.RESTORE_IN_PLACE,
                        JobTarget.selectBackup(pointIds.get(random.nextInt(pointIds.size()))));
            }
            case RESEED -> {
                pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
                completeJob(standby, JobAction.RESEED, JobTarget.NONE);
                fixture.skipTime(Duration.ofHours(3));
                pair.link.setDropFilter(_ -> false);
            }
            case SPLIT -> splitGroup(otherSpec, otherKeepMillis);
            case REUSE_NAME -> {
                completeJob(active, JobAction.DELETE_GROUP, JobTarget.NONE);
                BackupFixture.applySpec(active, otherSpec);
                groupNumber++;
                keepMillis = otherKeepMillis;
            }
            case RESTART -> pair.restartRegion(random.nextBoolean() ? active : standby, _ -> {});
            case WAIT -> fixture.skipTime(Duration.ofDays(2));
        }
    }

    /** The side that stands down applies another spec first, which may shorten the points that both have. */
    private void splitGroup(GroupSpec loserSpec, long loserKeepMillis) {
        long survivorKeepMillis = keepMillis;
        Site loser = active;
        standby.forceTakeover(GROUP_NAME);
        BackupFixture.applySpec(loser, loserSpec);
        recordKeep(Math.min(loserKeepMillis, survivorKeepMillis));
        takePoint(loserKeepMillis);
        completeJob(loser, JobAction.RESYNC, JobTarget.NONE);
        active = standby;
        standby = loser;
        keepMillis = survivorKeepMillis;
    }

    private void recordKeep(long newKeepMillis) {
        for (ModelPoint point : pointsById.values()) {
            if (point.groupNumber == groupNumber && point.timeMillis + point.keepMillis > readTimeMillis()) {
                point.minExpiryMillis = Math.max(
                        point.minExpiryMillis,
                        Math.min(
                                point.timeMillis + point.keepMillis,
                                readTimeMillis() + PointSchedule.REMOVAL_DELAY.toMillis()));
                point.keepMillis = newKeepMillis < keepMillis
                        ? Math.min(point.keepMillis, newKeepMillis)
                        : Math.max(point.keepMillis, newKeepMillis);
            }
        }
        keepMillis = newKeepMillis;
    }

    private void takePoint(long pointKeepMillis) {
        var point = new ModelPoint();
        point.timeMillis = readTimeMillis();
        point.keepMillis = pointKeepMillis;
        point.groupNumber = groupNumber;
        List<String> earlierIds = fixture.listIds(active);
        pair.writeBytes(active, Blocks.BLOCK_BYTES);
        pair.scheduler.runFor(PointFixture.INTERVAL.multipliedBy(2));
        List<String> newIds = fixture.listIds(active).stream()
                .filter(id -> !earlierIds.contains(id))
                .toList();
        assertThat(newIds).isNotEmpty();
        newIds.forEach(id -> pointsById.put(id, point));
    }

    private void awaitCopies() {
        pair.awaitMirrored(active, GROUP_NAME);
        pair.scheduler.runFor(PointFixture.INTERVAL);
        fixture.sites.forEach(
                site -> pair.awaitStatus(site, status -> status.recoveryPoints().uncopiedCount() == 0));
    }

    private boolean isRetained(String pointId) {
        ModelPoint point = pointsById.get(pointId);
        return Math.max(point.timeMillis + point.keepMillis, point.minExpiryMillis) > readTimeMillis();
    }

    private long readTimeMillis() {
        return pair.scheduler.getTimeMillis() + fixture.getSkippedMillis();
    }
}
