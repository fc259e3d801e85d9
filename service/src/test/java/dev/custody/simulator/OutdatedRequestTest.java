package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that were decided on a state which has changed before they arrive. */
class OutdatedRequestTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;

    private final PairFixture pair = new PairFixture();

    @Test
    void delayedSpecDoesNotRevertLaterOne() {
        GroupReply.Detail detail = pair.north.awaitDetail(GROUP_NAME);
        var request = new GroupRequest.ApplySpec(setPriority(detail.spec(), 1), false, detail.logIndex(), false);
        pair.writeBytes(pair.north, 4096);
        assertThat(applySpec(request)).isEqualTo(Outcome.DONE);
        assertThat(applySpec(request)).as("a resent copy").isEqualTo(Outcome.DONE);
        assertThat(applySpec(new GroupRequest.ApplySpec(detail.spec(), false))).isEqualTo(Outcome.DONE);
        pair.restartRegion(pair.north, _ -> {});

        assertThat(applySpec(request)).isEqualTo(Outcome.REFUSED);
        assertThat(pair.north.awaitDetail(GROUP_NAME).spec()).isEqualTo(detail.spec());
    }

    @Test
    void delayedSpecDoesNotReplaceOneThatWasAppliedAgain() {
        GroupReply.Detail detail = pair.north.awaitDetail(GROUP_NAME);
        assertThat(applySpec(new GroupRequest.ApplySpec(detail.spec(), false, detail.logIndex(), false)))
                .isEqualTo(Outcome.DONE);
        pair.restartRegion(pair.north, _ -> {});

        assertThat(applySpec(
                        new GroupRequest.ApplySpec(setPriority(detail.spec(), 1), false, detail.logIndex(), false)))
                .isEqualTo(Outcome.REFUSED);
        assertThat(pair.north.awaitDetail(GROUP_NAME).spec()).isEqualTo(detail.spec());
    }

    @Test
    void delayedSpecDoesNotRecreateDeletedGroup() {
        GroupReply.Detail detail = pair.north.awaitDetail(GROUP_NAME);
        pair.runJob(pair.north, JobAction.DELETE_GROUP);

        assertThat(applySpec(new GroupRequest.ApplySpec(detail.spec(), false, detail.logIndex(), false)))
                .isEqualTo(Outcome.REFUSED);
        assertThat(pair.north.awaitStatus(GROUP_NAME).deleted()).isTrue();
    }

    @Test
    void acceptsOnlyUnchangedSpecDuringStandDown() {
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.link.setDropFilter(message ->
                message instanceof CustodyQuery query && query.report().record().atFork());
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);
        GroupReply.Detail detail = pair.south.awaitDetail(GROUP_NAME);

        assertThat(Stream.of(setPriority(detail.spec(), 1), detail.spec())
                        .map(spec -> new GroupRequest.ApplySpec(spec, false, detail.logIndex(), false))
                        .map(request ->
                                pair.south.awaitReply(GROUP_NAME, request).result()))
                .extracting(CommandResult::outcome, CommandResult::reason)
                .containsExactly(
                        tuple(Outcome.REFUSED, RefusalReason.STAND_DOWN_IN_PROGRESS), tuple(Outcome.DONE, null));
    }

    @ParameterizedTest
    @CsvSource({"2, EPOCH_CHANGED", "4,"})
    void standsDownOnlyToPeerEpochThatClientHasSeen(long seenEpoch, RefusalReason expectedReason) {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        GroupReply.Status status = pair.north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "resync", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", false);

        CommandResult result = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.StandDown(attempt, null, false, null, seenEpoch, 0, 0))
                .result();

        assertThat(result.reason()).isEqualTo(expectedReason);
        assertThat(result.message()).as("both takeovers precede the request").doesNotContain("changed since");
    }

    private Outcome applySpec(GroupRequest.ApplySpec request) {
        return pair.north.awaitReply(GROUP_NAME, request).result().outcome();
    }

    private static GroupSpec setPriority(GroupSpec spec, int priority) {
        return new GroupSpec(
                spec.name(), priority, spec.rpoMillis(), spec.rpoPolicy(), spec.labels(), spec.servers(), null, true);
    }
}
