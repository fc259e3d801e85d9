package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both regions create one name during a cut, so their fork is the initial snapshot. */
final class TwinCreationTest {
    private static final String GROUP_NAME = "twin";

    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void standDownAndTakeOverBeforeTheDeltaArrives() {
        pair.cutLink();
        for (Site site : List.of(pair.north, pair.south)) {
            site.region().placeGroup(GROUP_NAME);
            site.awaitReply(
                    GROUP_NAME, new GroupRequest.ApplySpec(Deployment.createSpec(GROUP_NAME, 60_000, false), false));
        }
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        healLink();
        assertThat(runJob(pair.north, JobAction.RESYNC, false)).isEqualTo(Outcome.DONE);
        pair.cutLink();
        assertThat(runJob(pair.north, JobAction.TAKEOVER, true)).isEqualTo(Outcome.DONE);
        pair.link.setDropFilter(_ -> false);
        healLink();
    }

    @Test
    @ExpectedToFail(
            value = "a takeover from the stand-down's backup drops the initial snapshot",
            withExceptions = AssertionError.class)
    void resyncsWithoutReseed() {
        assertThat(runJob(pair.south, JobAction.RESYNC, false)).isEqualTo(Outcome.DONE);
    }

    private void healLink() {
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }

    private static Outcome runJob(Site site, JobAction action, boolean force) {
        return site.runJob(GROUP_NAME, action, force, JobTarget.NONE).outcome();
    }
}
