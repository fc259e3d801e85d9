package dev.custody.gateway;

import static dev.custody.gateway.InMemoryGroup.BACKUP_EXPORT_NAME;
import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ManualGroupClient.QueuedCall;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.LocalClients;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GatewayTest {
    private static final int DISK_BYTES = 8192;

    private final Scheduler scheduler = new Scheduler(1);
    private final InMemoryGroup group = new InMemoryGroup(DISK_BYTES);
    private final GatewayNode first = new GatewayNode(List.of("orders"));
    private final GatewayNode second = new GatewayNode(List.of("orders"));

    private final class GatewayNode {
        final ManualGroupClient client = new ManualGroupClient();
        final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
        final Gateway gateway;

        GatewayNode(List<String> groupNames) {
            gateway = new Gateway("north-1", loop, client, InMemoryGroup.createCatalog(groupNames), new LocalClients());
        }

        void deliverCalls() {
            runTasks();
            for (QueuedCall call = client.pollCall(); call != null; call = client.pollCall()) {
                if (!call.future().isCancelled()) {
                    call.deliverTo(group);
                }
                runTasks();
            }
        }

        CompletableFuture<AttachResult> startAttach(String exportName) {
            var result = new CompletableFuture<AttachResult>();
            gateway.attachDisk(ExportName.parseName(exportName), "local", result::complete);
            return result;
        }

        DiskHandle attachDisk(String exportName) {
            CompletableFuture<AttachResult> result = startAttach(exportName);
            deliverCalls();
            return ((AttachResult.Attached) result.resultNow()).handle();
        }

        DiskError writeByte(DiskHandle handle, long offset, int value) {
            CompletableFuture<DiskError> result = startWrite(handle, offset, value);
            deliverCalls();
            return result.resultNow();
        }

        DiskHandle attachAndWrite(int value) {
            DiskHandle handle = attachDisk(EXPORT_NAME);
            assertThat(writeByte(handle, 0, value)).isNull();
            return handle;
        }
    }

    @Test
    void sharesOneSessionAmongHandlesAndOpensItAtTheFirstWrite() {
        DiskHandle early = first.attachDisk(EXPORT_NAME);
        assertThat(group.getSessionId()).isZero();
        assertThat(first.writeByte(early, 0, 1)).isNull();
        long sessionId = group.getSessionId();

        assertThat(first.writeByte(first.attachDisk(EXPORT_NAME), 1, 2)).isNull();
        assertThat(first.writeByte(first.attachDisk(EXPORT_NAME + "@1"), 2, 3)).isNull();

        assertThat(group.getSessionId()).isEqualTo(sessionId);
        assertThat(group.readContent(0, 3)).containsExactly(1, 2, 3);
    }

    @Test
    void rejectsInvalidWritesWithoutEndingTheSession() {
        DiskHandle handle = first.attachAndWrite(1);
        long sessionId = group.getSessionId();

        assertThat(first.writeByte(handle, DISK_BYTES, 2)).isEqualTo(DiskError.OUT_OF_RANGE);
        assertThat(first.writeByte(handle, Long.MAX_VALUE, 2)).isEqualTo(DiskError.OUT_OF_RANGE);
        assertThat(first.writeByte(handle, -1, 2)).isEqualTo(DiskError.OUT_OF_RANGE);
        assertThat(first.writeByte(first.attachDisk(BACKUP_EXPORT_NAME), 0, 2)).isEqualTo(DiskError.READ_ONLY);

        assertThat(first.writeByte(handle, DISK_BYTES - 1, 2)).isNull();
        assertThat(group.getSessionId()).isEqualTo(sessionId);
    }

    @Test
    void revokesEveryHandleOfAFencedSession() {
        DiskHandle sibling = first.attachDisk(EXPORT_NAME);
        DiskHandle writer = first.attachAndWrite(1);
        second.attachAndWrite(2);

        assertThat(first.writeByte(writer, 0, 3)).isEqualTo(DiskError.WRITER_FENCED);

        assertThat(sibling.isRevoked()).isTrue();
        assertThat(first.writeByte(sibling, 0, 4)).isEqualTo(DiskError.WRITER_FENCED);
        assertThat(group.readContent(0, 1)).containsExactly(2);
    }

    @Test
    void givesALaterHandleANewSessionInsteadOfTheStaleOne() {
        DiskHandle stale = first.attachAndWrite(1);
        second.attachAndWrite(2);

        first.attachAndWrite(3);

        assertThat(first.writeByte(stale, 0, 4)).isEqualTo(DiskError.WRITER_FENCED);
        assertThat(group.readContent(0, 1)).containsExactly(3);
    }

    @Test
    void keepsItsSessionWhenAnAttachReplyPredatesIt() {
        DiskHandle writer = first.attachDisk(EXPORT_NAME);
        CompletableFuture<AttachResult> attach = first.startAttach(EXPORT_NAME);
        QueuedCall attachCall = first.client.pollCall();
        GroupReply delayedReply = group.handleRequest(attachCall.request());
        first.writeByte(writer, 0, 1);

        attachCall.future().complete(delayedReply);
        first.deliverCalls();

        assertThat(attach.resultNow()).isInstanceOf(AttachResult.Attached.class);
        assertThat(first.writeByte(writer, 0, 2)).isNull();
    }

    @Test
    void fencesAnotherGatewayAtTheFirstWriteAndNeverAtARead() {
        DiskHandle late = second.attachDisk(EXPORT_NAME);
        DiskHandle early = first.attachAndWrite(1);
        var read = new CompletableFuture<GroupReply.Data>();
        late.readData(0, 1, read::complete);
        second.deliverCalls();
        assertThat(read.resultNow().data()).containsExactly(1);
        assertThat(first.writeByte(early, 0, 2)).isNull();

        second.attachAndWrite(3);

        assertThat(first.writeByte(early, 0, 4)).isEqualTo(DiskError.WRITER_FENCED);
    }

    @Test
    void dropsADelayedFirstWriteAfterAnotherGatewayHasWritten() {
        CompletableFuture<DiskError> delayed = startWrite(first.attachDisk(EXPORT_NAME), 0, 1);
        DiskHandle current = second.attachAndWrite(2);

        first.deliverCalls();

        assertThat(delayed.resultNow()).isEqualTo(DiskError.STALE_ATTACHMENT);
        assertThat(group.readContent(0, 1)).containsExactly(2);
        assertThat(second.writeByte(current, 0, 3)).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2999, 3001, 3_600_000})
    void dropsAFirstWriteThatMayHaveWaitedInTheSocketOfAPausedNode(long millisAfterResume) {
        DiskHandle abandoned = first.attachDisk(EXPORT_NAME);
        first.loop.pause();
        second.attachAndWrite(2);
        scheduler.runFor(Duration.ofSeconds(10));
        first.loop.resume();
        scheduler.runFor(Duration.ofMillis(millisAfterResume));

        assertThat(first.writeByte(abandoned, 0, 1)).isEqualTo(DiskError.STALE_ATTACHMENT);
        assertThat(group.readContent(0, 1)).containsExactly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOnlyTheStaleOneOfTwoWritesThatWaitForASession(boolean isStaleWriteFirst) {
        DiskHandle stale = first.attachDisk(EXPORT_NAME);
        second.attachAndWrite(2);
        DiskHandle current = first.attachDisk(EXPORT_NAME);

        CompletableFuture<DiskError> staleWrite = isStaleWriteFirst ? startWrite(stale, 0, 1) : null;
        CompletableFuture<DiskError> currentWrite = startWrite(current, 1, 3);
        staleWrite = isStaleWriteFirst ? staleWrite : startWrite(stale, 0, 1);
        first.deliverCalls();

        assertThat(staleWrite.resultNow()).isEqualTo(DiskError.STALE_ATTACHMENT);
        assertThat(currentWrite.resultNow()).isNull();
        assertThat(group.readContent(0, 2)).containsExactly(2, 3);
    }

    @Test
    void acceptsAFirstWriteAfterAPauseIfNoOtherGatewayHasWritten() {
        DiskHandle handle = first.attachDisk(EXPORT_NAME);
        first.loop.pause();
        scheduler.runFor(Duration.ofSeconds(10));
        first.loop.resume();

        assertThat(first.writeByte(handle, 0, 1)).isNull();
    }

    @Test
    void dropsTheUnsentWriteOfAClosedHandle() {
        DiskHandle abandoned = first.attachDisk(EXPORT_NAME);
        CompletableFuture<DiskError> write = startWrite(abandoned, 0, 1);
        DiskHandle current = second.attachAndWrite(2);

        abandoned.closeHandle();
        first.deliverCalls();

        assertThat(write.resultNow()).isNotNull();
        assertThat(group.readContent(0, 1)).containsExactly(2);
        assertThat(second.writeByte(current, 0, 3)).isNull();
    }

    @Test
    void ordersANewHandleAfterTheSentWritesOfAClosedOne() {
        DiskHandle closed = first.attachAndWrite(1);
        startWrite(closed, 0, 2);
        QueuedCall delayed = first.client.pollCall();
        closed.closeHandle();

        CompletableFuture<DiskError> newer = startWrite(first.attachDisk(EXPORT_NAME), 0, 3);
        QueuedCall newerCall = first.client.pollCall();
        newerCall.deliverTo(group);
        delayed.deliverTo(group);
        newerCall.deliverTo(group);
        runTasks();

        assertThat(newer.resultNow()).isNull();
        assertThat(group.readContent(0, 1)).containsExactly(3);
    }

    @Test
    void reportsNoSpaceOnlyAfterTheFailedWritesCanNoLongerApply() {
        DiskHandle handle = first.attachAndWrite(1);
        List<CompletableFuture<DiskError>> writes = IntStream.range(1, 4)
                .mapToObj(offset -> startWrite(handle, offset, 7))
                .toList();
        List<QueuedCall> calls =
                IntStream.range(1, 4).mapToObj(_ -> first.client.pollCall()).toList();
        GroupReply committedReply = group.handleRequest(calls.get(0).request());
        group.setFull(true);
        calls.get(1).deliverTo(group);
        runTasks();
        assertThat(calls.get(2).future()).isCancelled();
        calls.get(0).future().complete(committedReply);
        runTasks();
        assertThat(writes.get(0).resultNow()).isNull();
        assertThat(writes.subList(1, 3)).noneMatch(CompletableFuture::isDone);

        first.deliverCalls();
        group.setFull(false);
        calls.forEach(call -> group.handleRequest(call.request()));

        assertThat(writes.subList(1, 3)).allMatch(write -> write.resultNow() == DiskError.NO_SPACE);
        assertThat(group.readContent(1, 3)).containsExactly(7, 0, 0);
        assertThat(first.writeByte(handle, 2, 8)).isNull();
    }

    @Test
    void revokesAHandleFromAnEarlierCustodyWithoutAffectingACurrentOne() {
        DiskHandle stale = first.attachAndWrite(1);
        var revoked = new CompletableFuture<Void>();
        stale.addRevocationListener(() -> revoked.complete(null));
        group.startNewCustody();
        DiskHandle current = first.attachAndWrite(2);

        assertThat(first.writeByte(stale, 0, 3)).isEqualTo(DiskError.NOT_ACTIVE);

        assertThat(revoked).isDone();
        assertThat(first.writeByte(current, 1, 4)).isNull();
        assertThat(group.readContent(0, 2)).containsExactly(2, 4);
    }

    @Test
    void failsTheReadOfAClosedHandleOnlyOnceThePrimaryHasAnswered() {
        DiskHandle handle = first.attachDisk(EXPORT_NAME);
        List<GroupReply.Data> replies = new ArrayList<>();
        handle.readData(0, 1, replies::add);

        handle.closeHandle();
        runTasks();
        assertThat(replies).isEmpty();
        first.deliverCalls();

        assertThat(replies).singleElement().matches(reply -> reply.error() != null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAnOlderHandlesWriteThatFollowsANewerHandlesWrite(boolean isNewerWriteAnswered) {
        DiskHandle older = first.attachAndWrite(1);
        DiskHandle newer = first.attachDisk(EXPORT_NAME);
        CompletableFuture<DiskError> newerWrite = startWrite(newer, 0, 2);
        if (isNewerWriteAnswered) {
            first.deliverCalls();
            newer.closeHandle();
        }

        assertThat(first.writeByte(older, 0, 3)).isEqualTo(DiskError.STALE_ATTACHMENT);

        assertThat(newerWrite.resultNow()).isNull();
        assertThat(older.isStale()).isTrue();
        assertThat(group.readContent(0, 1)).containsExactly(2);
    }

    @Test
    void failsOnlyTheWriteToADamagedBlockAndKeepsTheOrderOfTheOthers() {
        DiskHandle older = first.attachAndWrite(1);
        DiskHandle newer = first.attachDisk(EXPORT_NAME);
        group.setDamagedOffset(5);

        CompletableFuture<DiskError> damaged = startWrite(older, 5, 2);
        List<CompletableFuture<DiskError>> others =
                List.of(startWrite(older, 0, 3), startWrite(older, 1, 4), startWrite(newer, 1, 5));
        first.deliverCalls();

        assertThat(damaged.resultNow()).isEqualTo(DiskError.CORRUPT_DATA);
        assertThat(others).allMatch(write -> write.resultNow() == null);
        assertThat(group.readContent(0, 2)).containsExactly(3, 5);
    }

    @Test
    void failsWriteThatWasSubmittedBeforeAnEarlierOneReportedNoSpace() {
        DiskHandle handle = first.attachAndWrite(1);
        group.setFull(true);
        CompletableFuture<DiskError> refused = startWrite(handle, 1, 2);
        first.client.pollCall().deliverTo(group);
        runTasks();
        group.setFull(false);
        assertThat(refused).isNotDone();

        CompletableFuture<DiskError> later = startWrite(handle, 2, 3);
        first.deliverCalls();

        assertThat(refused.resultNow()).isEqualTo(DiskError.NO_SPACE);
        assertThat(later.resultNow()).isEqualTo(DiskError.NO_SPACE);
        assertThat(group.readContent(1, 2)).containsOnly(0);
    }

    @Test
    void appliesZeroesThatFollowAWriteWithoutSpace() {
        DiskHandle handle = first.attachAndWrite(1);
        group.setFull(true);

        CompletableFuture<DiskError> write = startWrite(handle, 1, 2);
        var zeroes = new CompletableFuture<DiskError>();
        handle.writeZeroes(0, 1, zeroes::complete);
        first.deliverCalls();

        assertThat(write.resultNow()).isEqualTo(DiskError.NO_SPACE);
        assertThat(zeroes.resultNow()).isNull();
        assertThat(group.readContent(0, 2)).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void revokesOnlyTheHandleOfAServerThatDoesNotOwnTheDisk(boolean hasSession, boolean isToolOlder) {
        DiskHandle tool = isToolOlder ? first.attachDisk(EXPORT_NAME) : null;
        DiskHandle server = first.attachDisk(EXPORT_NAME + "@1");
        tool = isToolOlder ? tool : first.attachDisk(EXPORT_NAME);
        if (hasSession) {
            assertThat(first.writeByte(isToolOlder ? tool : server, 0, 1)).isNull();
        }
        group.assignOwner();

        CompletableFuture<DiskError> serverWrite = startWrite(server, 1, 2);
        assertThat(first.writeByte(tool, 2, 3)).isNull();

        assertThat(serverWrite.resultNow()).isEqualTo(DiskError.NOT_OWNER);
        assertThat(server.isRevoked()).isTrue();
        assertThat(tool.isRevoked()).isFalse();
        assertThat(group.readContent(1, 2)).containsExactly(0, 3);
    }

    @Test
    void refusesAnUnknownGroupWithoutACallAndAStalledGroupAfterTheTimeout() {
        CompletableFuture<AttachResult> unknown = first.startAttach("unknown/data");
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(first.client.countCalls()).isZero();
        CompletableFuture<AttachResult> stalled = first.startAttach(EXPORT_NAME);
        first.client.pollCall().future().completeExceptionally(new TimeoutException());
        runTasks();

        assertThat(unknown.resultNow().toString()).contains("\"unknown\" does not exist");
        assertThat(stalled.resultNow().toString()).contains("\"orders\" did not answer");
    }

    @Test
    void listsExportsWithBoundedConcurrencyAndOmitsAGroupThatDoesNotAnswer() {
        var node = new GatewayNode(
                IntStream.range(0, 100).mapToObj(index -> "group-" + index).toList());
        var exports = new CompletableFuture<List<ExportName>>();
        node.gateway.listExports(exports::complete);
        assertThat(node.client.countCalls()).isEqualTo(ExportListing.MAX_CALL_COUNT);

        QueuedCall unanswered = node.client.pollCall();
        assertThat(unanswered.request()).isInstanceOf(GroupRequest.GetDetail.class);
        unanswered.future().completeExceptionally(new TimeoutException());
        node.deliverCalls();

        assertThat(exports.resultNow())
                .hasSize(2 * 99)
                .map(ExportName::toString)
                .containsOnly(EXPORT_NAME, BACKUP_EXPORT_NAME);
    }

    private static CompletableFuture<DiskError> startWrite(DiskHandle handle, long offset, int value) {
        var result = new CompletableFuture<DiskError>();
        handle.writeData(offset, new byte[] {(byte) value}, result::complete);
        return result;
    }

    private void runTasks() {
        scheduler.runFor(Duration.ZERO);
    }
}
