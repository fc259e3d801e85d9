package dev.custody.cli.client;

import static dev.custody.cli.ApiSamples.REQUEST_ID;
import static dev.custody.cli.ApiSamples.createJob;
import static dev.custody.cli.ApiSamples.createResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ChangeCount;
import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.cli.FakeNode;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class NodeFailoverTest {
    private static final JobView INTERRUPTED_JOB = createJob(List.of(createResult("orders", Outcome.INTERRUPTED)));

    enum Fault {
        CRASH,
        FREEZE,
        UNAVAILABLE
    }

    @AutoClose
    private final FakeNode firstNode = new FakeNode("north");

    @AutoClose
    private final FakeNode secondNode = new FakeNode("north");

    private final List<URI> urls = List.of(firstNode.getUrl(), secondNode.getUrl());
    private final ApiClient client = new ApiClient("north", urls, FakeNode.TOKEN);

    @ParameterizedTest
    @EnumSource
    void resendsSameAttemptAfterNodeFailsDuringSubmission(Fault fault) {
        secondNode.setHandler("/v1/ready", _ -> new ApiError(ApiError.Code.UNAVAILABLE, "starting"));
        secondNode.setHandler("/v1/jobs/" + REQUEST_ID, _ -> INTERRUPTED_JOB);
        secondNode.setHandler("/v1/jobs", _ -> INTERRUPTED_JOB);
        firstNode.setHandler("/v1/jobs", _ -> {
            if (fault == Fault.CRASH) {
                firstNode.crashNode();
            } else if (fault == Fault.FREEZE) {
                firstNode.freezeNode();
            }
            return new ApiError(ApiError.Code.UNAVAILABLE, "no quorum");
        });

        assertThat(submitJob()).isEqualTo(INTERRUPTED_JOB);

        assertThat(listSubmittedAttempts(firstNode)).containsExactly(1);
        assertThat(listSubmittedAttempts(secondNode)).containsExactly(1);
    }

    @Test
    void abandonsCallThatOutlastsCommandTimeout() {
        var response = new CompletableFuture<Object>().completeOnTimeout(INTERRUPTED_JOB, 30, TimeUnit.SECONDS);
        firstNode.setHandler("/v1/jobs/" + REQUEST_ID, _ -> response.join());
        var expiredClient = new ApiClient(
                "north",
                List.of(firstNode.getUrl()),
                new RegionAccess(RegionAccess.wrapToken(FakeNode.TOKEN), null, null, null),
                new Deadline(Duration.ofMinutes(-1)),
                new PairingCheck());

        assertThatThrownBy(() -> expiredClient.findJob(REQUEST_ID)).isInstanceOf(IncompleteException.class);
        response.complete(INTERRUPTED_JOB);
    }

    @Test
    void submitsNextAttemptWhenOperatorRepeatsRequestId() {
        secondNode.crashNode();
        firstNode.setHandler("/v1/jobs/" + REQUEST_ID, _ -> INTERRUPTED_JOB);
        firstNode.setHandler("/v1/jobs", _ -> INTERRUPTED_JOB);

        submitJob();

        assertThat(listSubmittedAttempts(firstNode)).containsExactly(2);
    }

    @Test
    void readsChangeCountAgainAfterConflict() {
        secondNode.crashNode();
        AtomicInteger changeCount = new AtomicInteger();
        firstNode.setHandler("/v1/change-count", _ -> new ChangeCount(changeCount.get()));
        firstNode.setHandler(
                "/v1/jobs",
                _ -> changeCount.incrementAndGet() == 1 ? new ApiError(ApiError.Code.SUPERSEDED, "") : INTERRUPTED_JOB);

        assertThat(submitJob()).isEqualTo(INTERRUPTED_JOB);
        assertThat(firstNode.listRequests("/v1/jobs"))
                .extracting(FakeNode.Request::changeCount)
                .containsExactly("0", "1");
    }

    @Test
    void waitsForElectionBeforeLookingUpJob() {
        AtomicInteger failuresLeft = new AtomicInteger(5);
        for (FakeNode node : List.of(firstNode, secondNode)) {
            node.setHandler(
                    "/v1/jobs/" + REQUEST_ID,
                    _ -> failuresLeft.getAndDecrement() > 0
                            ? new ApiError(ApiError.Code.UNAVAILABLE, "no quorum")
                            : INTERRUPTED_JOB);
        }

        assertThat(client.findJob(REQUEST_ID)).contains(INTERRUPTED_JOB);
    }

    @Test
    void refusesOversizedRequestWithoutTryingEachNode() {
        var group = new GroupFile.Group("x".repeat(Json.MAX_REQUEST_BYTES), null, null, null, null, null, null);

        assertThatThrownBy(() -> client.applyGroups(new GroupFile(List.of(group)), true))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(ApiError.Code.REQUEST_TOO_LARGE))
                .hasMessageContaining("was not sent");
    }

    @Test
    void skipsNodeThatIsFrozenFromTheStart() {
        firstNode.freezeNode();

        assertThat(client.getRegion().name()).isEqualTo("north");
    }

    @Test
    void reportsRegionAsUnavailableWhenNoNodeResponds() {
        firstNode.crashNode();
        secondNode.crashNode();

        assertThatThrownBy(client::getStatus)
                .isInstanceOfSatisfying(
                        ApiException.class,
                        exception -> assertThat(exception.isUnavailable()).isTrue())
                .hasMessageContaining("region north did not answer");
    }

    @Test
    void sendsNothingToNodeOfOtherRegion() {
        assertThatThrownBy(() -> new ApiClient("south", urls, FakeNode.TOKEN).cancelJob(REQUEST_ID))
                .hasMessageContaining("under region south, but that node belongs to region north");

        assertThat(firstNode.listRequests("/v1/jobs/" + REQUEST_ID + "/cancel")).isEmpty();
    }

    @Test
    void namesRegionWhoseTokenIsRejected() {
        assertThatThrownBy(new ApiClient("north", urls, "other-token")::getStatus)
                .hasMessageContaining("rejected the token of region north");
    }

    private JobView submitJob() {
        return new JobRunner(client, new Deadline(null), _ -> {})
                .submitJob(new JobRunner.Order(REQUEST_ID, JobAction.RESYNC, GroupSelection.ALL, false, false));
    }

    private static List<Integer> listSubmittedAttempts(FakeNode node) {
        return node.listRequests("/v1/jobs").stream()
                .map(request -> request.body().required("attempt").asInt())
                .toList();
    }
}
