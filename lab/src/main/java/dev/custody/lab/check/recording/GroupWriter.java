package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupView;
import dev.custody.cli.nbd.NbdException;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event.ConnectionFailure;
import dev.custody.lab.check.history.Event.Round;
import dev.custody.lab.check.history.Event.Session;
import dev.custody.lab.check.history.Event.Stall;
import dev.custody.lab.check.history.Interval;
import dev.custody.lab.check.history.Write;
import dev.custody.lab.local.Polling;
import dev.custody.model.CustodyState;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** A group's server in one region: it writes whenever the region is active, and reattaches after any failure. */
final class GroupWriter {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

    /** Half of the sessions give up this early and move to another gateway, which must fence their late writes. */
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    private final RecordingContext context;
    private final String group;
    private final String region;
    private final Random random;
    private final AtomicInteger lastId;
    private volatile CellRun latestWrite = new CellRun(0, 1, CellRun.ZERO);

    /**
     * The gateway of each write that is unanswered and not yet fenced. Each can commit after one later attach through
     * another gateway, whose first write must then be rejected.
     */
    private final List<String> unansweredWriteGateways = new ArrayList<>();

    /** {@code lastId} numbers the group's sessions and writes in both regions. */
    GroupWriter(RecordingContext context, String group, String region, Random random, AtomicInteger lastId) {
        this.context = context;
        this.group = group;
        this.region = region;
        this.random = random;
        this.lastId = lastId;
    }

    void writeUntilStopped() throws IOException {
        while (!context.isWorkloadStopped()) {
            GroupView.Status status = context.findLatestStatus(group, region);
            if (status != null && status.state() == CustodyState.ACTIVE) {
                attachAndWrite(context.chooseGateway(region, random), status.epoch());
            }
            Polling.sleepFor(RecordingContext.RETRY_INTERVAL);
        }
    }

    private void attachAndWrite(Gateway gateway, long epoch) throws IOException {
        long connectMicros = context.history.getNowMicros();
        DiskConnections disks;
        try {
            disks = DiskConnections.connectGroup(context.workload, gateway, group, epoch);
        } catch (IOException _) {
            // The node is down or paused, or the status is out of date.
            return;
        }
        try (disks) {
            if (!tryFenceEarlierWriters(gateway, epoch, disks)) {
                return;
            }
            List<CellRun> image = disks.readImage();
            Interval time = context.history.getIntervalSince(connectMicros);
            runSession(new Session(group, lastId.incrementAndGet(), region, epoch, time, image), disks);
        } catch (SocketTimeoutException timeout) {
            context.history.appendEvent(new Stall(group, "gateway=%s: %s".formatted(gateway.name(), timeout)));
        } catch (IOException failure) {
            Interval time = context.history.getIntervalSince(connectMicros);
            context.history.appendEvent(
                    new ConnectionFailure(group, region, gateway.name(), time, "write: " + failure));
        }
    }

    /** Returns false after a closed connection that an unanswered write through another gateway explains. */
    private boolean tryFenceEarlierWriters(Gateway gateway, long epoch, DiskConnections disks) throws IOException {
        unansweredWriteGateways.add(gateway.name());
        try {
            disks.fenceEarlierWriters();
        } catch (SocketTimeoutException timeout) {
            throw timeout;
        } catch (IOException failure) {
            if (failure.getCause() != null && failure.getCause().getCause() instanceof NbdException) {
                throw failure;
            }
            if (isAttachable(gateway, epoch)) {
                // A running gateway has rejected this write, so it cannot explain a later rejection.
                unansweredWriteGateways.removeLast();
            }
            unansweredWriteGateways.remove(unansweredWriteGateways.stream()
                    .filter(name -> !name.equals(gateway.name()))
                    .findFirst()
                    .orElseThrow(() -> failure));
            return false;
        }
        unansweredWriteGateways.clear();
        return true;
    }

    private boolean isAttachable(Gateway gateway, long epoch) {
        try (var _ = DiskConnections.connectGroup(context.workload, gateway, group, epoch)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void runSession(Session session, DiskConnections disks) throws IOException {
        context.recordSession(session);
        List<SessionReader> readers = context.listGateways(region).stream()
                .map(gateway -> new SessionReader(context, session, gateway, () -> latestWrite))
                .toList();
        readers.forEach(reader -> Thread.startVirtualThread(reader::readUntilStopped));
        boolean usesShortTimeout = random.nextBoolean();
        var generator = new RoundGenerator(random, lastId, context.workload.diskBytes());
        try {
            while (!context.isWorkloadStopped()) {
                writeRound(
                        session,
                        disks,
                        generator.generateRound(),
                        usesShortTimeout ? SHORT_TIMEOUT : RecordingContext.STALL_TIMEOUT);
                Polling.sleepFor(ROUND_INTERVAL);
            }
        } catch (SocketTimeoutException timeout) {
            if (!usesShortTimeout) {
                throw timeout;
            }
        } finally {
            readers.forEach(SessionReader::stopReading);
        }
    }

    private void writeRound(
            Session session, DiskConnections disks, List<RoundGenerator.PlannedWrite> round, Duration timeout)
            throws IOException {
        long startMicros = context.history.getNowMicros();
        List<CompletableFuture<Interval>> replies = round.stream()
                .map(write ->
                        disks.writeCells(write.cells()).thenApply(_ -> context.history.getIntervalSince(startMicros)))
                .toList();
        try {
            DiskConnections.awaitReply(CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new)), timeout);
            latestWrite = round.getLast().cells();
        } finally {
            List<Write> writes = new ArrayList<>();
            for (int index = 0; index < round.size(); index++) {
                CompletableFuture<Interval> reply = replies.get(index);
                boolean acknowledged = reply.state() == Future.State.SUCCESS;
                Interval time = acknowledged ? reply.resultNow() : context.history.getIntervalSince(startMicros);
                if (!acknowledged) {
                    unansweredWriteGateways.add(disks.getGatewayName());
                }
                writes.add(new Write(round.get(index).id(), round.get(index).cells(), time, acknowledged));
            }
            context.history.appendEvent(new Round(group, session.sessionId(), writes));
        }
    }
}
