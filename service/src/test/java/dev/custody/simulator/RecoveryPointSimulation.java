package dev.custody.simulator;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which a short RPO binds. Once the group is reported protected, deltas are lost or stopped while nodes
 * fail, in ways that must not end enforcement. A cut and a takeover then show whether the standby holds what the
 * acknowledgements and the statuses claimed.
 */
final class RecoveryPointSimulation implements SeededRun {
    private static final String GROUP_NAME = "orders";
    private static final int AUDIT_COUNT = 2;
    private static final int MAX_STEP_COUNT = 6;
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(7);

    /** Outlasts a fault, the clients' reconnection and the longest RPO. */
    private static final Duration MAX_BOUND_WAIT = Duration.ofSeconds(30);

    /** The faults that a run adds to lost deltas and node failures. */
    enum Variant {
        BASIC,
        /** One node's volume is full, which is its region's only fault. */
        FULL_NODE,
        /** Under the strict policy the link is cut too, and the standby region crashes or is full. */
        STRICT
    }

    private final Variant variant;
    private final GroupOracle group;
    private final Deployment deployment;
    private final RandomGenerator random;
    private boolean hasReachedBound;

    /** The region with the full node, if any. */
    private Site fullSite;

    RecoveryPointSimulation(long seed) {
        this(seed, Variant.BASIC);
    }

    RecoveryPointSimulation(long seed, Variant variant) {
        this.variant = variant;
        group = new GroupOracle(GROUP_NAME, 1_000L * (1 + Math.floorMod(seed, 4)));
        deployment = new Deployment(seed, List.of(group));
        random = deployment.scheduler.getRandom();
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    /** Returns whether the age exceeded the RPO at some audit, so that writes had to be held. */
    boolean hasReachedBound() {
        return hasReachedBound;
    }

    @Override
    public void run() {
        GroupSpec spec = Deployment.createSpec(GROUP_NAME, group.getRpoMillis(), false);
        deployment.applySpec(
                deployment.north,
                variant == Variant.STRICT ? Deployment.replacePolicy(spec, GroupSpec.RpoPolicy.STRICT) : spec);
        for (int auditIndex = 0; auditIndex < AUDIT_COUNT; auditIndex++) {
            deployment.sites.forEach(Site::awaitFullReplication);
            deployment.resolveGroup(GROUP_NAME);
            Site active = deployment.north.awaitStatus(GROUP_NAME).state() == CustodyState.ACTIVE
                    ? deployment.north
                    : deployment.south;
            if (variant == Variant.FULL_NODE) {
                fillOneVolume();
            }
            awaitEnforcement(active);
            for (int remaining = 1 + random.nextInt(MAX_STEP_COUNT); remaining > 0; remaining--) {
                runRandomStep(active);
            }
            if (auditIndex == AUDIT_COUNT - 1 && !hasReachedBound) {
                stopDeltasUntilBound(active);
            }
            auditStandby(active);
        }
    }

    /** Sometimes the group has only just caught up, so that the next fault follows the first claim of protection. */
    private void awaitEnforcement(Site active) {
        if (random.nextBoolean()) {
            deployment.cutLink();
            deployment.scheduler.runFor(Duration.ofSeconds(5));
            deployment.healLink();
        }
        long deadlineMillis = deployment.scheduler.getTimeMillis() + Site.RECOVERY_TIMEOUT.toMillis();
        while (active.awaitStatus(GROUP_NAME).protection() != Protection.PROTECTED) {
            if (deployment.scheduler.getTimeMillis() > deadlineMillis) {
                throw new AssertionError("not protected: " + active.awaitStatus(GROUP_NAME));
            }
        }
        deployment.record("expect enforcement in " + active.region().getName());
        group.expectEnforcement(active.region().getName(), deployment.scheduler.getTimeMillis());
    }

    private void fillOneVolume() {
        deployment.scheduler.runFor(MAX_FAULT_DURATION);
        fullSite = random.nextBoolean() ? deployment.north : deployment.south;
        fullSite.awaitFullReplication();
        SimulatedNode node = fullSite.region().chooseNode();
        deployment.record("fill the volume of " + node.getName());
        node.fillVolume();
    }

    private void changeStandbyOutage(Site standby) {
        switch (random.nextInt(5)) {
            case 0, 1 -> deployment.cutLink();
            case 2 -> standby.faults().injectCrash();
            case 3 -> {
                deployment.record("fill the volumes of " + standby.region().getName());
                standby.region().listNodes().forEach(SimulatedNode::fillVolume);
            }
            default -> {
                freeVolumes();
                deployment.healLink();
            }
        }
    }

    private void freeVolumes() {
        deployment.sites.forEach(site -> site.region().listNodes().forEach(SimulatedNode::freeVolume));
    }

    private void injectUnlessFull(Site site, Consumer<FaultInjector> injectFault) {
        if (!site.equals(fullSite)) {
            injectFault.accept(site.faults());
        }
    }

    private void runRandomStep(Site active) {
        if (variant == Variant.STRICT) {
            changeStandbyOutage(deployment.getPeer(active));
        }
        double lossProbability = List.of(0.0, 0.5, 1.0, 1.0, 1.0).get(random.nextInt(5));
        deployment.record("lose chunks with probability " + lossProbability);
        deployment.link.setDropFilter(
                message -> message instanceof DeltaChunk && random.nextDouble() < lossProbability);
        switch (random.nextInt(5)) {
            case 0 -> injectUnlessFull(active, FaultInjector::injectCrash);
            case 1, 2 -> injectUnlessFull(active, FaultInjector::injectFault);
            case 3 -> injectUnlessFull(deployment.getPeer(active), FaultInjector::injectSingleFault);
            default -> active.clients().get(GROUP_NAME).disconnect();
        }
        deployment.runUpTo(4 * group.getRpoMillis());
    }

    /** The random steps can all be shorter than the RPO, or end with a mirror that works. */
    private void stopDeltasUntilBound(Site active) {
        deployment.record("lose all chunks until the age exceeds the RPO");
        long deadlineMillis = deployment.scheduler.getTimeMillis() + MAX_BOUND_WAIT.toMillis();
        while (!isBeyondRpo(active) && deployment.scheduler.getTimeMillis() < deadlineMillis) {
            // After a restart of all replicas, only a delta makes the age known again.
            boolean isAgeKnown = active.awaitStatus(GROUP_NAME).ageSeconds() != null;
            deployment.link.setDropFilter(message -> isAgeKnown && message instanceof DeltaChunk);
            deployment.scheduler.runFor(Duration.ofMillis(group.getRpoMillis()));
        }
    }

    private boolean isBeyondRpo(Site active) {
        Status status = active.awaitStatus(GROUP_NAME);
        return status.ageSeconds() != null && status.ageSeconds() * 1000 > group.getRpoMillis();
    }

    private void auditStandby(Site active) {
        hasReachedBound |= isBeyondRpo(active);
        deployment.runUpTo(group.getRpoMillis());
        group.stopExpectingEnforcement();
        deployment.cutLink();
        Site standby = deployment.getPeer(active);
        freeVolumes();
        standby.forceTakeover(GROUP_NAME);
        standby.awaitVerifiedDisks(GROUP_NAME);
        deployment.link.setDropFilter(_ -> false);
        deployment.healLink();
    }
}
