package dev.custody.simulator;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.simulation.KeptCopyOracle;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Injects random node, disk and network faults into one region. Each ends by itself within a few seconds. */
final class FaultInjector {
    private static final Duration RECOVERY_DELAY = Duration.ofSeconds(30);

    private final Scheduler scheduler;
    private final SimulatedRegion region;
    private final Operator operator;
    private final Consumer<String> trace;
    private final KeptCopyOracle keptCopies;
    private boolean stopped;

    FaultInjector(Scheduler scheduler, SimulatedRegion region, Operator operator, Consumer<String> trace) {
        this.operator = operator;
        this.scheduler = scheduler;
        this.region = region;
        this.trace = trace;
        keptCopies = new KeptCopyOracle(
                region.getCatalog(),
                name -> region.listNodes()
                        .get(region.listNodeNames().indexOf(name))
                        .getProcess()
                        .store());
    }

    void start(Duration maxInterval) {
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, maxInterval), () -> {
            if (!stopped) {
                injectFault();
                start(maxInterval);
            }
        });
    }

    void stop() {
        stopped = true;
        region.getNetwork().setFaultProbabilities(0, 0, 0);
        scheduler.schedule(RECOVERY_DELAY, this::giveUpKeptCopies);
    }

    /** Acts as the operator for a deposed primary's uncommitted tail, and for no other copy. Every check for lost writes still applies. */
    private void giveUpKeptCopies() {
        keptCopies.checkKeptCopies();
        for (Placement placement : region.getCatalog().listPlacements()) {
            Set<String> keptNames = placement.recovery().keptTerms().keySet();
            if (!keptNames.isEmpty()
                    && placement.inSync().stream().noneMatch(member -> keptNames.contains(member.name()))) {
                recoverGroup(placement, keptNames);
            }
        }
        if (!region.isFullyReplicated()) {
            scheduler.schedule(RECOVERY_DELAY, this::giveUpKeptCopies);
        }
    }

    /** If the recovery accepts a loss, unmanaged clients are refused until the operator has also run {@code attachment clear}. */
    void recoverGroup(Placement placement, Set<String> lostNodes) {
        trace.accept("recover %s without %s".formatted(placement.groupName(), lostNodes));
        region.listNodes().stream()
                .filter(node -> node.getProcess().loop().isRunning())
                .findFirst()
                .ifPresent(node -> node.recoverGroup(placement, lostNodes).thenAccept(isStored -> {
                    Placement recovered = region.getCatalog().getPlacement(placement.groupId());
                    if (isStored && recovered.recoveryTerm() > placement.recoveryTerm()) {
                        clearAttachments(placement.groupName());
                    }
                }));
    }

    private void clearAttachments(String groupName) {
        List<String> unclearedNames = region.getUnclearedGroupNames();
        unclearedNames.add(groupName);
        scheduler.schedule(
                Duration.ZERO, () -> operator.clearAttachments(groupName, () -> unclearedNames.remove(groupName)));
    }

    /** Crashes one node or, now and then, the whole region. */
    void injectCrash() {
        if (scheduler.getRandom().nextInt(4) == 0) {
            region.listNodes().forEach(node -> crashNode(node, "crash", () -> {}));
        } else {
            crashNode(region.chooseNode(), "crash", () -> {});
        }
    }

    /** Crashes or pauses one node of an intact region, whose groups therefore go on after one failover. */
    void injectSingleFault() {
        if (!region.isFullyReplicated()
                || !region.listNodes().stream()
                        .allMatch(node -> node.getProcess().loop().isRunning())) {
            return;
        }
        if (scheduler.getRandom().nextBoolean()) {
            crashNode(region.chooseNode(), "crash", () -> {});
        } else {
            pauseNode(region.chooseNode());
        }
    }

    void injectFault() {
        SimulatedNode node = region.chooseNode();
        switch (scheduler.getRandom().nextInt(9)) {
            case 0, 1 -> injectCrash();
            case 2 -> pauseNode(node);
            case 3 -> isolateNode(node);
            case 4 -> disturbNetwork();
            case 5 -> disconnectCatalog(node);
            case 6 -> node.saveDisk();
            case 7 -> replaceDisk(node, "roll back", node::rollBackDisk);
            default -> replaceDisk(node, "wipe", node::wipeDisk);
        }
    }

    private void crashNode(SimulatedNode node, String description, Runnable changeDisk) {
        if (node.isAlive()) {
            trace.accept(description + " " + node.getName());
            node.crash();
            changeDisk.run();
            endFault("start " + node.getName(), node::start);
        }
    }

    /** A region survives the loss of one disk at a time, so this waits for the previous loss to be repaired. */
    private void replaceDisk(SimulatedNode node, String description, Runnable changeDisk) {
        if (region.isFullyReplicated()) {
            crashNode(node, description, changeDisk);
            scheduleRecovery(node.getName(), node.getProcess().id());
        }
    }

    /**
     * Acts as the operator after a double failure: a disk was lost while the in-sync set had two members, and the other
     * one restarted. By design the group then waits for {@code group recover --accept-data-loss}. The remaining copy is
     * intact, so every check for lost writes still applies.
     */
    private void scheduleRecovery(String nodeName, NodeId lostProcess) {
        scheduler.schedule(RECOVERY_DELAY, () -> {
            for (Placement placement : region.getCatalog().listPlacements()) {
                if (placement.inSync().size() == 2
                        && placement.inSync().contains(lostProcess)
                        && region.listNodes().stream()
                                .noneMatch(node -> placement
                                        .inSync()
                                        .contains(node.getProcess().id()))) {
                    recoverGroup(placement, Set.of(nodeName));
                }
            }
            if (region.getCatalog().listPlacements().stream()
                    .anyMatch(placement -> placement.inSync().contains(lostProcess))) {
                scheduleRecovery(nodeName, lostProcess);
            }
        });
    }

    private void pauseNode(SimulatedNode node) {
        SimulatedEventLoop loop = node.getProcess().loop();
        trace.accept("pause " + node.getName());
        loop.pause();
        endFault("resume " + node.getName(), loop::resume);
    }

    private void isolateNode(SimulatedNode node) {
        trace.accept("isolate " + node.getName());
        for (String otherName : region.listNodeNames()) {
            if (!otherName.equals(node.getName())) {
                if (scheduler.getRandom().nextInt(4) > 0) {
                    region.getNetwork().blockRoute(node.getName(), otherName);
                }
                if (scheduler.getRandom().nextInt(4) > 0) {
                    region.getNetwork().blockRoute(otherName, node.getName());
                }
            }
        }
        if (scheduler.getRandom().nextBoolean()) {
            disconnectCatalog(node);
        }
        endFault("heal " + region.getName(), region.getNetwork()::healPartitions);
    }

    private void disturbNetwork() {
        trace.accept("lose, duplicate and reorder messages in " + region.getName());
        region.getNetwork().setFaultProbabilities(0.05, 0.1, 0.1);
        endFault(
                "restore the network of " + region.getName(),
                () -> region.getNetwork().setFaultProbabilities(0, 0, 0));
    }

    private void disconnectCatalog(SimulatedNode node) {
        trace.accept("disconnect the catalog of " + node.getName());
        region.getCatalog().setConnected(node.getName(), false);
        endFault(
                "reconnect the catalog of " + node.getName(),
                () -> region.getCatalog().setConnected(node.getName(), true));
    }

    private void endFault(String description, Runnable repair) {
        Duration maxDuration = Duration.ofMillis(scheduler.getRandom().nextBoolean() ? 500 : 7_000);
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, maxDuration), () -> {
            trace.accept(description);
            repair.run();
        });
    }
}
