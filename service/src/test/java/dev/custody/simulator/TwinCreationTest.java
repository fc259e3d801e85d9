package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Both regions create one name during a cut, so their fork is the initial snapshot. */
@ParameterizedClass
@ValueSource(ints = {0, 5})
final class TwinCreationTest {
    private static final String GROUP_NAME = "twin";

    private final PairFixture pair = new PairFixture();
    private final Map<Site, byte[]> imagesBySite = new HashMap<>();

    @Parameter
    int writeCount;

    @BeforeEach
    void standDownAndTakeOverBeforeTheDeltaArrives() {
        pair.cutLink();
        for (Site site : List.of(pair.north, pair.south)) {
            site.region().placeGroup(GROUP_NAME);
            site.awaitReply(
                    GROUP_NAME, new GroupRequest.ApplySpec(Deployment.createSpec(GROUP_NAME, 60_000, false), false));
            new ModelDisk(site, GROUP_NAME, null, new byte[GroupOracle.DISK_BYTES]).writeRandomRanges(writeCount);
            imagesBySite.put(site, site.readImage(GROUP_NAME, null));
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
    void resyncsWithoutReseed() {
        assertThat(runJob(pair.south, JobAction.RESYNC, false)).isEqualTo(Outcome.DONE);
        checkSurvivorAndBackup(pair.north, pair.south);
    }

    @Test
    void standsTheRecoveredSideDownAgain() {
        assertThat(runJob(pair.south, JobAction.TAKEOVER, true)).isEqualTo(Outcome.DONE);
        assertThat(runJob(pair.north, JobAction.RESYNC, false)).isEqualTo(Outcome.DONE);
        checkSurvivorAndBackup(pair.south, pair.north);
    }

    @Test
    void mirrorsBothSidesAndReportsNoAgeOfTheRecoveredWrites() {
        pair.scheduler.runFor(Duration.ofSeconds(30));

        for (Site site : List.of(pair.north, pair.south)) {
            assertThat(site.awaitStatus(GROUP_NAME).peerBranch().ageSeconds()).isZero();
        }
        assertThat(pair.north.awaitStatus(GROUP_NAME).ageSeconds()).isNull();
    }

    private void checkSurvivorAndBackup(Site survivor, Site loser) {
        String backupId = loser.operator().getLatestResult().backupId();
        pair.awaitMirrored(survivor, GROUP_NAME);
        pair.cutLink();
        loser.forceTakeover(GROUP_NAME);
        assertThat(loser.readImage(GROUP_NAME, null)).isEqualTo(imagesBySite.get(survivor));
        assertThat(loser.readImage(GROUP_NAME, backupId)).isEqualTo(imagesBySite.get(loser));
    }

    private void healLink() {
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }

    private static Outcome runJob(Site site, JobAction action, boolean force) {
        return site.runJob(GROUP_NAME, action, force, JobTarget.NONE).outcome();
    }
}
