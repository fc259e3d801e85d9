package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dry run predicts the outcome of its command. */
class DryRunTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;

    private final PairFixture pair = new PairFixture();

    @ParameterizedTest
    @CsvSource({"false, false, DONE", "true, false, FAILED", "false, true, FAILED"})
    void predictsWhetherPeerGetsFinalSnapshot(boolean isSplit, boolean isLinkCut, Outcome expectedOutcome) {
        if (isSplit) {
            pair.runJob(pair.south, JobAction.TAKEOVER);
        } else if (isLinkCut) {
            pair.cutLink();
        }
        pair.writeBytes(pair.north, 4096);

        CommandResult prediction = runDryRun(pair.north, new GroupRequest.Release(createAttempt(pair.north)));

        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
        assertThat(prediction.outcome())
                .isEqualTo(expectedOutcome)
                .isEqualTo(pair.north
                        .runJob(GROUP_NAME, JobAction.RELEASE, false, JobTarget.NONE)
                        .outcome());
    }

    @Test
    void doesNotTakeSilentGroupForFreeName() {
        PairFixture drillPair = LongStream.range(1, 50)
                .mapToObj(DryRunTest::startDrill)
                .filter(candidate -> !findDrillPrimary(candidate).equals(candidate.findPrimary(candidate.south)))
                .findFirst()
                .orElseThrow();
        var request = new GroupRequest.Change(createAttempt(drillPair.south), JobAction.START_DRILL, JobTarget.NONE);
        findDrillPrimary(drillPair).getProcess().loop().pause();

        CompletableFuture<GroupReply.Command> reply = drillPair
                .findPrimary(drillPair.south)
                .getProcess()
                .client()
                .call(Names.deriveGroupId(GROUP_NAME), request, Site.RECOVERY_TIMEOUT);
        drillPair.scheduler.runUntil("the dry run is answered", reply::isDone, Site.RECOVERY_TIMEOUT);

        assertThat(reply.join().result().reason()).isEqualTo(RefusalReason.GROUP_EXISTS);
    }

    @Test
    void acceptsFreeName() {
        var request = new GroupRequest.Change(createAttempt(pair.south), JobAction.START_DRILL, JobTarget.NONE);

        assertThat(runDryRun(pair.south, request).outcome()).isEqualTo(Outcome.DONE);
    }

    private static PairFixture startDrill(long seed) {
        var drillPair = new PairFixture(seed, 1 << 20);
        drillPair.runJob(drillPair.south, JobAction.START_DRILL);
        drillPair.south.awaitFullReplication();
        return drillPair;
    }

    private static SimulatedNode findDrillPrimary(PairFixture drillPair) {
        SimulatedRegion region = drillPair.south.region();
        String nodeName = region.getCatalog()
                .getPlacement(Names.deriveGroupId(Names.formatDrillName(GROUP_NAME)))
                .primary()
                .name();
        return region.listNodes().stream()
                .filter(node -> node.getName().equals(nodeName))
                .findFirst()
                .orElseThrow();
    }

    private static GroupRequest.Attempt createAttempt(Site site) {
        GroupReply.Status status = site.awaitStatus(GROUP_NAME);
        return new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", true);
    }

    private CommandResult runDryRun(Site site, GroupRequest<GroupReply.Command> request) {
        CompletableFuture<GroupReply.Command> reply = site.region().callGroup(GROUP_NAME, request);
        pair.scheduler.runUntil("the dry run is answered", reply::isDone, Site.RECOVERY_TIMEOUT);
        return reply.join().result();
    }
}
