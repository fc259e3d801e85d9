package dev.custody.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.recording.Recorder;
import dev.custody.lab.check.verification.HistoryChecker;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The history checker on real processes, with a fixed seed. */
class CheckIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void keepsEveryPromiseUnderEachNodeFaultDuringSplitAndResync() throws IOException {
        Path historyFile = directory.resolve("history.jsonl");

        CommandOutput.runCustody("check", "run", "--seed=1", "--history=" + historyFile)
                .assertSuccess();

        List<Event> events = HistoryFile.readEvents(historyFile);
        assertThat(HistoryChecker.selectEvents(events, Fault.class)
                        .filter(fault -> !fault.splitGroups().isEmpty()
                                && !fault.resyncingGroups().isEmpty())
                        .map(Fault::kind))
                .containsExactlyInAnyOrder(
                        FaultKind.KILL, FaultKind.PAUSE, FaultKind.WIPE, FaultKind.ROLLBACK, FaultKind.REGION_KILL);
        assertThat(HistoryChecker.selectEvents(events, Fault.class).map(Fault::kind))
                .contains(FaultKind.LINK_CUT);
        assertThat(HistoryChecker.selectEvents(events, Read.class).findAny()).isPresent();
        assertThat(HistoryChecker.selectEvents(events, BackupImage.class)
                        .map(backup -> backup.label().divergedBytes()))
                .anyMatch(divergedBytes -> divergedBytes > 0);
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void keepsEveryPromiseThroughFailoversRestoresAndDrills() throws IOException {
        Path historyFile = directory.resolve("history.jsonl");

        CommandOutput.runCustody(
                        "check",
                        "run",
                        "--operations",
                        "--groups=12",
                        "--faults=pause,kill",
                        "--history=" + historyFile)
                .assertSuccess();

        List<Event> events = HistoryFile.readEvents(historyFile);
        assertThat(HistoryChecker.selectEvents(events, Event.CloneStep.class).findAny())
                .isPresent();
        assertThat(HistoryChecker.selectEvents(events, Event.StaleClientProbe.class)
                        .findAny())
                .isPresent();
        assertThat(HistoryChecker.selectEvents(events, Event.RemovedDiskRead.class)
                        .map(Event.RemovedDiskRead::cause))
                .contains(Event.RemovedDiskRead.Cause.BACKUP);
        assertThat(HistoryChecker.selectEvents(events, Event.Resize.class).findAny())
                .isPresent();
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void keepsScheduledPointsExactUntilTheyExpire() throws IOException {
        Path historyFile = directory.resolve("history.jsonl");

        CommandOutput.runCustody("check", "run", "--recovery-points", "--faults=kill", "--history=" + historyFile)
                .assertSuccess();

        assertThat(HistoryChecker.selectEvents(HistoryFile.readEvents(historyFile), Event.PointImage.class)
                        .findAny())
                .isPresent();
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void holdsRecoveryPointAcrossFailoversWhileLinkIsCollapsed() throws IOException {
        Path historyFile = directory.resolve("history.jsonl");

        CommandOutput.runCustody("check", "run", "--audit-rpo", "--faults=kill", "--history=" + historyFile)
                .assertSuccess();

        long rpoSeconds = Recorder.RPO.toSeconds();
        assertThat(HistoryChecker.selectEvents(HistoryFile.readEvents(historyFile), StatusSample.class)
                        .map(StatusSample::status)
                        .filter(status -> status.protection() == Protection.CATCHING_UP)
                        .map(GroupView.Status::ageSeconds))
                .as("ages while the peer was reachable, which show that the bound was reached")
                .anyMatch(ageSeconds -> ageSeconds != null && ageSeconds > 1.5 * rpoSeconds);
    }
}
