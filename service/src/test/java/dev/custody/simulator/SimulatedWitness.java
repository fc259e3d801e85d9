package dev.custody.simulator;

import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.witness.Witness;
import dev.custody.witness.WitnessRecord;
import dev.custody.witness.WitnessReply;
import dev.custody.witness.WitnessRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The production witness with a simulated process, disk and path to each region. */
final class SimulatedWitness {
    private static final Duration TIMEOUT = Duration.ofMillis(2_500);

    private final Scheduler scheduler;

    /** Every record that the disk has held, the current one last. */
    private final List<WitnessRecord> savedRecords = new ArrayList<>(List.of(WitnessRecord.createEmpty(0)));

    private final Set<String> regionsLosingRequests = new HashSet<>();
    private final Set<String> regionsLosingReplies = new HashSet<>();
    private SimulatedEventLoop loop;
    private Witness witness;
    private double clockRate = 1;
    private long requestCount;

    SimulatedWitness(Scheduler scheduler) {
        this.scheduler = scheduler;
        startProcess();
    }

    CompletableFuture<WitnessReply> sendRequest(WitnessRequest request) {
        requestCount++;
        var result = new CompletableFuture<WitnessReply>();
        scheduler.schedule(TIMEOUT, () -> result.completeExceptionally(new IOException("timeout")));
        scheduler.schedule(drawDelay(), () -> {
            if (!regionsLosingRequests.contains(request.region())) {
                loop.execute(() -> answerRequest(request, result));
            }
        });
        return result;
    }

    SimulatedEventLoop getLoop() {
        return loop;
    }

    long getRequestCount() {
        return requestCount;
    }

    WitnessRecord getRecord() {
        return savedRecords.getLast();
    }

    void setClockRate(double rate) {
        clockRate = rate;
        loop.setClockRate(rate);
    }

    void cutPath(String region) {
        regionsLosingRequests.add(region);
        dropReplies(region);
    }

    void dropReplies(String region) {
        regionsLosingReplies.add(region);
    }

    void healPath(String region) {
        regionsLosingRequests.remove(region);
        regionsLosingReplies.remove(region);
    }

    void restartProcess() {
        loop.kill();
        startProcess();
    }

    void wipeDisk() {
        savedRecords.add(savedRecords.getFirst());
    }

    void rollBackDisk() {
        savedRecords.add(savedRecords.get(scheduler.getRandom().nextInt(savedRecords.size())));
    }

    private void startProcess() {
        loop = new SimulatedEventLoop(scheduler);
        loop.setClockRate(clockRate);
        long bootId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
        witness = new Witness(List.of("north", "south"), bootId, getRecord(), savedRecords::add);
    }

    private void answerRequest(WitnessRequest request, CompletableFuture<WitnessReply> result) {
        WitnessReply reply = witness.handleRequest(request, loop.getMonotonicMillis());
        if (!regionsLosingReplies.contains(request.region())) {
            scheduler.schedule(drawDelay(), () -> result.complete(reply));
        }
    }

    private Duration drawDelay() {
        return scheduler.drawDuration(Duration.ofMillis(5), Duration.ofMillis(60));
    }
}
