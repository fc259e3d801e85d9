package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A primary starts no further reads while its earlier responses are unsent. */
final class UnsentReadsTest {
    private static final String CLONE_NAME = "restored";

    @ParameterizedTest
    @CsvSource({"false, 64", "true, 64", "false, 32", "true, 32"})
    void boundsUnsentResponsesAndThenAnswersEveryRead(boolean isClone, int readKibibytes) {
        int readBytes = readKibibytes << 10;
        int maxUnsentReadCount = (128 << 20) / readBytes;
        var fixture = new BackupFixture(1, false);
        Site site = fixture.north;
        NetworkFabric network = site.region().getNetwork();
        if (isClone) {
            network.setDropFilter(message ->
                    message instanceof GroupMessage.Call call && call.request() instanceof GroupRequest.ReadAllocated);
            BackupFixture.startJob(
                    site, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
            fixture.pair.scheduler.runFor(Duration.ofSeconds(10));
        }
        String groupName = isClone ? CLONE_NAME : GROUP_NAME;
        var read = new GroupRequest.Read(
                BackupFixture.attachDisk(site, groupName, isClone ? null : fixture.backupId), 0, readBytes);
        byte[] expectedData = Arrays.copyOf(fixture.backupContent, readBytes);
        List<Runnable> sendCompletions = new ArrayList<>();
        network.setBulkSentExecutor(sendCompletions::add);

        List<CompletableFuture<Boolean>> results = Stream.generate(() -> site.region()
                        .callGroup(groupName, read)
                        .thenApply(reply -> Arrays.equals(reply.data(), expectedData)))
                .limit(maxUnsentReadCount + 1)
                .toList();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results.stream().filter(CompletableFuture::isDone).count()).isBetween(1L, (long) maxUnsentReadCount);

        network.setBulkSentExecutor(Runnable::run);
        sendCompletions.forEach(Runnable::run);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(results.stream().filter(result -> result.getNow(false)).count())
                .isEqualTo(results.size());
    }

    @Test
    void answersReadsOfABackupThatAlwaysWaitLongForMemory() {
        int readBytes = 64 << 10;
        Site site = new PairFixture().north;
        String backupId = BackupFixture.completeJob(site, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();
        var liveRead = new GroupRequest.Read(BackupFixture.attachDisk(site, GROUP_NAME, null), 0, readBytes);
        var backupRead = new GroupRequest.Read(BackupFixture.attachDisk(site, GROUP_NAME, backupId), 0, readBytes);
        site.region().getNetwork().setBulkSentExecutor(task -> site.scheduler().schedule(Duration.ofSeconds(6), task));
        for (int readIndex = 0; readIndex < (128 << 20) / readBytes; readIndex++) {
            repeatRead(site, liveRead);
        }
        site.scheduler().runFor(Duration.ofSeconds(1));

        List<CompletableFuture<GroupReply.Data>> replies = Stream.generate(
                        () -> site.region().callGroup(GROUP_NAME, backupRead))
                .limit(10)
                .toList();
        site.scheduler().runFor(Duration.ofSeconds(13));

        assertThat(replies)
                .allSatisfy(reply -> assertThat(reply).isCompletedWithValueMatching(data -> data.error() == null));
    }

    private static void repeatRead(Site site, GroupRequest.Read read) {
        var _ = site.region().callGroup(GROUP_NAME, read).thenRun(() -> repeatRead(site, read));
    }
}
