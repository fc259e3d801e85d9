package dev.custody.simulator;

import static dev.custody.simulator.OperationsSimulation.GROUP_NAME;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Blocks;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which a group is split most of the time, so that peer branches flow while nodes fail. Decisions come
 * after random delays, and are often reversed at once. It ends with the loss of a region during a split.
 */
final class BranchSimulation implements SeededRun {
    private static final Duration MAX_STEP_DURATION = Duration.ofSeconds(5);
    private static final Duration MAX_DUPLICATE_DELAY = Duration.ofSeconds(12);

    private final OperationsSimulation simulation;
    private final Deployment deployment;
    private final RandomGenerator random;
    private final RandomOperations operations;

    BranchSimulation(long seed) {
        simulation = new OperationsSimulation(seed);
        deployment = simulation.getDeployment();
        random = deployment.scheduler.getRandom();
        operations = simulation.createOperations();
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    @Override
    public void run() {
        simulation.createGroupWithBackup();
        startFaults();
        var administrator = new Administrator(deployment, List.of(GROUP_NAME));
        administrator.start();
        for (int remaining = 10 + random.nextInt(20); remaining > 0; remaining--) {
            runRandomStep();
            deployment.runUpTo(random.nextBoolean() ? 100 : 4_000);
        }
        administrator.stop();
        stopFaults();
        simulation.settleJobs();
        if (random.nextInt(3) == 0) {
            deployment.sites.forEach(this::shrinkVolumes);
            deployment.resolveGroup(GROUP_NAME);
            deployment.sites.forEach(this::freeVolumes);
        }
        simulation.checkGroups();
        administrator.checkPredictions();
        new SplitLossScenario(deployment, GROUP_NAME, simulation.getBackups()).run();
    }

    private void startFaults() {
        if (random.nextBoolean()) {
            deployment.link.setFaultProbabilities(
                    random.nextDouble(0.1), random.nextDouble(0.2), random.nextDouble(0.2));
        }
        if (random.nextBoolean()) {
            deployment.link.setLateDuplicates(
                    message -> message instanceof MirrorMessage,
                    deployment.scheduler.drawDuration(Duration.ZERO, MAX_DUPLICATE_DELAY));
        }
        Duration maxFaultInterval = Duration.ofSeconds(8 + random.nextInt(60));
        deployment.sites.forEach(site -> site.faults().start(maxFaultInterval));
    }

    private void stopFaults() {
        deployment.link.setLateDuplicates(_ -> false, Duration.ZERO);
        restoreLink();
        deployment.sites.forEach(this::freeVolumes);
    }

    private void runRandomStep() {
        Site site = deployment.sites.get(random.nextInt(2));
        switch (random.nextInt(26)) {
            case 0 -> deployment.cutLink();
            case 1, 2, 3 -> restoreLink();
            case 4 -> dropChunks();
            case 5, 6, 7, 8 -> deployment.sites.forEach(this::takeOverStandby);
            case 9, 10, 11 -> standDown(site, random.nextInt(8) == 0 ? JobAction.RESEED : JobAction.RESYNC);
            case 12, 13, 14 -> reverseDecision(site);
            case 15, 16 -> runJob(site, JobAction.KEEP_BRANCH);
            case 17 -> restoreDuringCut(site);
            case 18 -> runJob(site, JobAction.RELEASE);
            case 19 -> operations.submitInBothRegions(GROUP_NAME, JobAction.RESYNC);
            case 20 -> shrinkVolumes(site);
            case 23 -> fillVolumesBriefly(site);
            case 21, 22 -> deployment.sites.forEach(this::freeVolumes);
            default -> operations.runStep();
        }
    }

    private void restoreLink() {
        deployment.healLink();
        deployment.link.setDropFilter(_ -> false);
    }

    /** Custody messages still pass. Branches and copies stop, either before their first chunk or before their last. */
    private void dropChunks() {
        boolean dropsAll = random.nextBoolean();
        deployment.record(dropsAll ? "drop all chunks" : "drop the last chunk of each delta");
        deployment.link.setDropFilter(message ->
                message instanceof DeltaChunk chunk && (dropsAll || chunk.endAddress() == Blocks.END_ADDRESS));
    }

    private void takeOverStandby(Site site) {
        if (site.awaitStatus(GROUP_NAME).state() == CustodyState.STANDBY) {
            takeOver(site);
        }
    }

    /** Gives the client time to read what the takeover recovered. */
    private void takeOver(Site site) {
        DiskClient client = site.clients().get(GROUP_NAME);
        long previousEpoch = client.getAttachedEpoch();
        runJob(site, JobAction.TAKEOVER);
        client.disconnect();
        deployment.scheduler.tryRunUntil(() -> client.getAttachedEpoch() > previousEpoch, Duration.ofSeconds(1));
    }

    private void standDown(Site loser, JobAction action) {
        Site survivor = deployment.getPeer(loser);
        Status status = survivor.awaitStatus(GROUP_NAME);
        if (status.state() != CustodyState.ACTIVE
                || status.epoch() < loser.awaitStatus(GROUP_NAME).epoch()) {
            takeOver(survivor);
            deployment.runUpTo(random.nextBoolean() ? 100 : 4_000);
        }
        runJob(loser, action);
    }

    /** The first survivor may still hold a branch of the history that {@code firstLoser} has abandoned. */
    private void reverseDecision(Site firstLoser) {
        if (random.nextBoolean()) {
            dropChunks();
        }
        standDown(firstLoser, JobAction.RESYNC);
        takeOverStandby(firstLoser);
        standDown(deployment.getPeer(firstLoser), JobAction.RESYNC);
        takeOverStandby(deployment.getPeer(firstLoser));
        restoreLink();
    }

    /** A side of a split may restore only while its peer does not answer. */
    private void restoreDuringCut(Site site) {
        deployment.cutLink();
        operations.useNewestBackup(site, JobAction.RESTORE_IN_PLACE, true, JobTarget.NONE);
        deployment.scheduler.tryRunUntil(
                () -> site.operator().isIdle(JobAction.RESTORE_IN_PLACE), MAX_STEP_DURATION.multipliedBy(2));
        deployment.healLink();
    }

    /** Leaves room for writers and resyncs, but too little for a branch to grow, and at times too little to keep one. */
    private void shrinkVolumes(Site site) {
        long freeBytes = (long) (random.nextDouble(1.9, 3) * StorageOptions.SMALL.reservedBytes());
        deployment.record(
                "leave %d bytes free in %s".formatted(freeBytes, site.region().getName()));
        site.region().listNodes().forEach(node -> node.getVolume().setMaxFreeBytes(freeBytes));
    }

    private void fillVolumesBriefly(Site site) {
        deployment.record("fill the volumes of " + site.region().getName());
        site.region().listNodes().forEach(SimulatedNode::fillVolume);
        deployment.runUpTo(4_000);
        freeVolumes(site);
    }

    private void freeVolumes(Site site) {
        deployment.record("free the volumes of " + site.region().getName());
        for (SimulatedNode node : site.region().listNodes()) {
            node.freeVolume();
            node.getVolume().setMaxFreeBytes(Long.MAX_VALUE);
        }
    }

    /** A job that takes longer overlaps the next steps. */
    private void runJob(Site site, JobAction action) {
        site.operator().submitJob(action, action == JobAction.TAKEOVER, site.awaitStatus(GROUP_NAME));
        deployment.scheduler.tryRunUntil(() -> site.operator().isIdle(action), MAX_STEP_DURATION);
    }
}
