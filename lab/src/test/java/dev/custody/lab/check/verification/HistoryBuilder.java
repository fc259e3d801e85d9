package dev.custody.lab.check.verification;

import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.Event.BackupImage;
import dev.custody.lab.check.history.Event.ConnectionFailure;
import dev.custody.lab.check.history.Event.CustodyLog;
import dev.custody.lab.check.history.Event.Fault;
import dev.custody.lab.check.history.Event.FinalImage;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Event.Read;
import dev.custody.lab.check.history.Event.Round;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.Start;
import dev.custody.lab.check.history.Event.StatusSample;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.check.history.Write;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.ClientEntries;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RequestRates;
import dev.custody.model.WriteRestriction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds the history of a group of four cells, one event after another. Write N fills one cell with the value N. */
final class HistoryBuilder {
    static final String NORTH = "north";
    static final String SOUTH = "south";
    static final long STEP_MICROS = 1_000_000;
    private static final long RPO_MILLIS = 6_000;
    private static final long AUTO_TAKEOVER_MILLIS = 10_000;
    static final String GROUP = "orders";

    private final List<Event> events =
            new ArrayList<>(List.of(new Start(1, 0, true, RPO_MILLIS, AUTO_TAKEOVER_MILLIS, false, false)));
    private final Map<String, Integer> sessionIdsByRegion = new HashMap<>();
    private final List<GroupHistory.Event> custodyChanges = new ArrayList<>();
    private final List<GroupHistory.Event> southChanges = new ArrayList<>();
    private long nowMicros;
    private int lastWriteId;
    private int lastSessionId;
    private boolean isFlagged;
    private PeerBranchStatus peerBranch;

    void replaceStart(boolean faultsRecorded, boolean strictRpo) {
        events.set(0, new Start(1, 0, faultsRecorded, RPO_MILLIS, AUTO_TAKEOVER_MILLIS, strictRpo, false));
    }

    void addWitness() {
        events.set(0, new Start(1, 0, true, RPO_MILLIS, AUTO_TAKEOVER_MILLIS, false, true));
    }

    /** Sets {@code split_brain_risk} in every later status. */
    void setFlag() {
        isFlagged = true;
    }

    /** Sets {@code peer_branch_age_seconds} in every later status. */
    void setBranchAge(Double ageSeconds) {
        peerBranch = new PeerBranchStatus(ageSeconds, 0, 0, 0, null);
    }

    void addEvent(Event event) {
        events.add(event);
    }

    void startSession(String region, long epoch, int... cells) {
        sessionIdsByRegion.put(region, ++lastSessionId);
        addStatus(region, CustodyState.ACTIVE, epoch, null, null);
        addEvent(new Session(GROUP, lastSessionId, region, epoch, advanceTime(), toRuns(cells)));
    }

    /** Adds one round, with a write to each of {@code cells}. */
    void writeCells(String region, boolean acknowledged, int... cells) {
        Interval time = advanceTime();
        List<Write> writes = new ArrayList<>();
        for (int cell : cells) {
            lastWriteId++;
            writes.add(new Write(lastWriteId, new CellRun(cell, cell + 1, lastWriteId), time, acknowledged));
        }
        addEvent(new Round(GROUP, sessionIdsByRegion.get(region), writes));
    }

    void writeZeroes(String region, int cell) {
        var write = new Write(++lastWriteId, new CellRun(cell, cell + 1, CellRun.ZERO), advanceTime(), true);
        addEvent(new Round(GROUP, sessionIdsByRegion.get(region), List.of(write)));
    }

    void readCells(String region, int... cells) {
        addEvent(new Read(GROUP, sessionIdsByRegion.get(region), region + "-1", advanceTime(), toRuns(cells)));
    }

    /** {@code lagSeconds} is also the age. */
    void addStatus(String region, CustodyState state, long epoch, Double lagSeconds, GroupView.Peer peer) {
        addStatus(region, state, epoch, Protection.UNKNOWN, lagSeconds, peer);
    }

    /** Adds a status of north, active at epoch 1, that makes no claim through its lag. */
    void addProtection(Protection protection) {
        addProtection(protection, null);
    }

    void addProtection(Protection protection, GroupView.Peer peer) {
        addStatus(NORTH, CustodyState.ACTIVE, 1, protection, null, peer);
    }

    void skipSteps(int stepCount) {
        nowMicros += stepCount * STEP_MICROS;
    }

    void addStatus(
            String region,
            CustodyState state,
            long epoch,
            Protection protection,
            Double lagSeconds,
            GroupView.Peer peer) {
        var status = new GroupView.Status(
                state,
                epoch,
                isFlagged,
                protection,
                null,
                lagSeconds,
                lagSeconds,
                WriteRestriction.NONE,
                null,
                0,
                0,
                0,
                null,
                peer,
                5,
                Map.of(),
                List.of(),
                List.of(),
                ClientEntries.NONE,
                null,
                null,
                peerBranch,
                0,
                false,
                null,
                RequestRates.NONE);
        addEvent(new StatusSample(GROUP, region, advanceTime(), status));
    }

    void answerRequest(String region, JobAction action, String requestId, Outcome outcome, long epoch) {
        String backupId = action == JobAction.RESYNC && outcome == Outcome.DONE ? "backup-" + requestId : null;
        var result = new JobView.Result(GROUP, outcome, null, backupId, epoch, "");
        addEvent(new JobAnswer(GROUP, region, action, requestId, null, advanceTime(), result));
    }

    /** Adds a request that is done, with its logged change. {@code backupId} is its target. */
    void completeRequest(String region, JobAction action, String backupId, long epoch) {
        String requestId = action.name();
        String newBackupId = action == JobAction.RESTORE_IN_PLACE ? "backup-" + requestId : null;
        var result = new JobView.Result(GROUP, Outcome.DONE, null, newBackupId, epoch, "");
        addEvent(new JobAnswer(GROUP, region, action, requestId, backupId, advanceTime(), result));
        logCustodyChange(region, "change", requestId, epoch);
    }

    void logAutomaticTakeover(long epoch) {
        custodyChanges.add(new GroupHistory.Event(
                "takeover", epoch, nowMicros / 1000, "automatic", AuditEvent.AUTOMATIC_ACTOR, ""));
    }

    void readClone(JobAction creation, List<CellRun> writes, int... cells) {
        addEvent(new Event.CloneStep(GROUP, creation.name(), writes, toRuns(cells)));
    }

    void refuseConflictingRequest(String region, JobAction action, String requestId) {
        var result = new JobView.Result(GROUP, Outcome.REFUSED, RefusalReason.REQUEST_ID_CONFLICT, null, null, "");
        addEvent(new JobAnswer(GROUP, region, action, requestId, null, advanceTime(), result));
    }

    void logCustodyChange(String region, String action, String requestId, long epoch) {
        (region.equals(NORTH) ? custodyChanges : southChanges)
                .add(new GroupHistory.Event(action, epoch, 0, requestId, "", ""));
    }

    /** Adds a resync that is done, and its backup. */
    void standDown(String region, String labelRegion, long labelEpoch, int... backupCells) {
        answerRequest(region, JobAction.RESYNC, "resync", Outcome.DONE, 2);
        logCustodyChange(region, "stand_down", "resync", 2);
        readBackup(region, labelRegion, labelEpoch, "resync", backupCells);
    }

    void readBackup(String region, String labelRegion, long labelEpoch, String requestId, int... backupCells) {
        addEvent(new BackupImage(
                GROUP,
                region,
                createLabel(labelRegion, labelEpoch, requestId, Backup.Cause.STAND_DOWN, 0),
                toRuns(backupCells)));
    }

    void keepBranchInNorth(long labelEpoch, long sealTimeMillis, int... backupCells) {
        BackupView label = createLabel(SOUTH, labelEpoch, "keep", Backup.Cause.PEER_BRANCH, sealTimeMillis);
        var result = new JobView.Result(GROUP, Outcome.DONE, null, label.id(), null, "");
        addEvent(new JobAnswer(GROUP, NORTH, JobAction.KEEP_BRANCH, "keep", null, advanceTime(), result));
        addEvent(new BackupImage(GROUP, NORTH, label, toRuns(backupCells)));
    }

    private static BackupView createLabel(
            String labelRegion, long labelEpoch, String requestId, Backup.Cause cause, long sealTimeMillis) {
        return new BackupView(
                "backup-" + requestId,
                GROUP,
                labelRegion,
                labelEpoch,
                List.of(),
                null,
                0,
                sealTimeMillis,
                0,
                null,
                requestId,
                "",
                null,
                cause,
                false,
                cause == Backup.Cause.PEER_BRANCH ? NORTH : labelRegion,
                null,
                null,
                List.of(),
                false,
                Map.of(),
                false,
                Backup.ChangeList.EXACT,
                null,
                null,
                false,
                null,
                false);
    }

    void failConnection(String region, String gateway) {
        addEvent(new ConnectionFailure(
                GROUP, region, gateway, new Interval(0, advanceTime().endMicros()), "EIO"));
    }

    void addFault(FaultKind kind, long durationMicros, String... nodes) {
        addEvent(new Fault(
                kind, List.of(nodes), new Interval(nowMicros, nowMicros + durationMicros), List.of(), List.of()));
    }

    /** Adds the final image and the custody changes, and returns the promises that the history violates. */
    List<Promise> finishHistory(String region, long epoch, int... cells) {
        addEvent(new FinalImage(GROUP, region, epoch, toRuns(cells)));
        addEvent(new CustodyLog(GROUP, NORTH, custodyChanges));
        addEvent(new CustodyLog(GROUP, SOUTH, southChanges));
        return listViolatedPromises();
    }

    List<Promise> listViolatedPromises() {
        return HistoryChecker.findViolations(events).stream()
                .map(Violation::promise)
                .distinct()
                .toList();
    }

    private Interval advanceTime() {
        nowMicros += STEP_MICROS;
        return new Interval(nowMicros - STEP_MICROS + 1, nowMicros);
    }

    private static List<CellRun> toRuns(int... cells) {
        return IntStream.range(0, 4)
                .mapToObj(cell -> new CellRun(cell, cell + 1, cell < cells.length ? cells[cell] : CellRun.ZERO))
                .toList();
    }
}
