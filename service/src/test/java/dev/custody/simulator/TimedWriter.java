package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;

import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Keeps one small write in flight in a region, reconnects after any failure, and records when each acknowledged one was sent. */
final class TimedWriter {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final int WRITE_BYTES = 4096;

    record Acknowledgement(long sentMillis, long acknowledgedMillis) {}

    private final Scheduler scheduler;
    private final Site site;
    private final List<Acknowledgement> acknowledgements = new ArrayList<>();
    private SimulatedNode.NodeProcess gateway;
    private DiskSet disks;
    private boolean isWaiting;
    private boolean hasFailed;
    private boolean isStopped;

    TimedWriter(Scheduler scheduler, Site site) {
        this.scheduler = scheduler;
        this.site = site;
        advance();
    }

    List<Acknowledgement> listAcknowledgements() {
        return acknowledgements;
    }

    /** Returns {@link Long#MAX_VALUE} if there is none. */
    long getFirstAcknowledgedMillis() {
        return acknowledgements.isEmpty()
                ? Long.MAX_VALUE
                : acknowledgements.getFirst().acknowledgedMillis();
    }

    /** Returns the longest time since {@code startMillis} without an acknowledgement. */
    long measureLongestGapMillis(long startMillis) {
        long previousMillis = startMillis;
        long gapMillis = 0;
        for (Acknowledgement acknowledgement : acknowledgements) {
            gapMillis = Math.max(gapMillis, acknowledgement.acknowledgedMillis() - previousMillis);
            previousMillis = Math.max(previousMillis, acknowledgement.acknowledgedMillis());
        }
        return Math.max(gapMillis, scheduler.getTimeMillis() - previousMillis);
    }

    void stopWriting() {
        isStopped = true;
        disks.close();
    }

    private void advance() {
        if (isStopped) {
            return;
        }
        scheduler.schedule(INTERVAL, this::advance);
        if (disks == null || hasFailed || gateway.loop().isKilled()) {
            reconnect();
        } else if (!isWaiting) {
            isWaiting = true;
            long sentMillis = scheduler.getTimeMillis();
            disks.write(0, 0, WRITE_BYTES, new byte[WRITE_BYTES], () -> {
                acknowledgements.add(new Acknowledgement(sentMillis, scheduler.getTimeMillis()));
                isWaiting = false;
            });
        }
    }

    private void reconnect() {
        if (disks != null) {
            disks.close();
        }
        gateway = site.region().chooseNode().getProcess();
        hasFailed = false;
        isWaiting = true;
        var newDisks = new DiskSet(gateway, () -> hasFailed = true);
        disks = newDisks;
        newDisks.attachDisks(GROUP_NAME, null, null, () -> newDisks.fenceOtherWriters(() -> isWaiting = false));
    }
}
