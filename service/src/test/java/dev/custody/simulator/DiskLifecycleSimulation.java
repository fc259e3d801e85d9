package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run that writes, removes and creates disks, also from backups, while nodes fail in both regions. Splits interrupt
 * the mirror at any moment. After every step each disk and each backup is compared with a model.
 */
final class DiskLifecycleSimulation implements SeededRun {
    private static final String GROUP_NAME = "orders";
    private static final List<String> DISK_NAMES = List.of("a", "b", "c", "d");
    private static final int STEP_COUNT = 24;
    private static final int SIZE_UNIT_BYTES = 7 * 512;

    private final Deployment deployment;
    private final RandomGenerator random;

    /** The content of the disks, by name. Each change replaces the map. */
    private final Map<Site, Map<String, ByteBuffer>> disksBySite = new HashMap<>();

    /** The states that the mirror may have brought to the standby. */
    private final List<Map<String, ByteBuffer>> history = new ArrayList<>();

    /** The contents of disks that were created from a backup and not written since, whose copy may be incomplete. */
    private final Set<ByteBuffer> unwrittenCopies = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Map<String, Map<String, ByteBuffer>> disksByBackupId = new TreeMap<>();
    private Site active;
    private int removalCount;
    private int copyCount;

    DiskLifecycleSimulation(long seed) {
        deployment = new Deployment(seed, List.of());
        random = deployment.scheduler.getRandom();
        active = deployment.north;
    }

    @Override
    public List<String> getTrace() {
        return deployment.getTrace();
    }

    boolean hasRemovedAndCopiedDisks() {
        return removalCount > 0 && copyCount > 0;
    }

    @Override
    public void run() {
        recordState(active, Map.of("a", allocateDisk(0), "b", allocateDisk(0)));
        deployment.applySpec(active, createSpec(disksBySite.get(active)));
        awaitMirror();
        deployment.sites.forEach(site -> site.faults().start(Duration.ofSeconds(12)));
        for (int step = 0; step < STEP_COUNT; step++) {
            if (random.nextInt(6) == 0) {
                splitAndResync();
            } else {
                changeDisks(active);
            }
            deployment.runUpTo(random.nextBoolean() ? 10 : 6_000);
        }
        deployment.sites.forEach(site -> site.faults().stop());
        deployment.scheduler.runFor(Duration.ofSeconds(30));
        awaitMirror();
        deployment.sites.forEach(this::checkBackups);
        checkBackupsAreReleased();
        deployment.cutLink();
        deployment.getPeer(active).forceTakeover(GROUP_NAME);
        assertThat(readDisks(deployment.getPeer(active))).isEqualTo(disksBySite.get(active));
    }

    private void changeDisks(Site site) {
        switch (random.nextInt(5)) {
            case 0 -> removeDisk(site);
            case 1, 2 -> addDisks(site);
            default -> {}
        }
        writeDisk(site);
        assertThat(readDisks(site)).as("disks in %s", site.region().getName()).isEqualTo(disksBySite.get(site));
    }

    private void writeDisk(Site site) {
        Map<String, ByteBuffer> disks = new TreeMap<>(disksBySite.get(site));
        String diskName = chooseElement(disks.keySet());
        byte[] content = disks.get(diskName).array().clone();
        int offset = random.nextInt(content.length);
        byte[] data = new byte[1 + random.nextInt(content.length - offset)];
        boolean writesZeroes = random.nextInt(4) == 0;
        if (!writesZeroes) {
            random.nextBytes(data);
        }
        deployment.record("write %d bytes at %d of %s".formatted(data.length, offset, diskName));
        long epoch = site.awaitStatus(GROUP_NAME).epoch();
        this.<Boolean>useDisk(site, new ExportName(GROUP_NAME, diskName, epoch, null), (handle, finish) -> {
            Consumer<DiskError> callback = error -> finish.accept(error == null ? true : null);
            if (writesZeroes) {
                handle.writeZeroes(offset, data.length, callback);
            } else {
                handle.writeData(offset, data.clone(), callback);
            }
        });
        System.arraycopy(data, 0, content, offset, data.length);
        disks.put(diskName, ByteBuffer.wrap(content));
        recordState(site, disks);
    }

    private void removeDisk(Site site) {
        Map<String, ByteBuffer> before = disksBySite.get(site);
        Map<String, ByteBuffer> disks = new TreeMap<>(before);
        String diskName = chooseElement(disks.keySet());
        disks.remove(diskName);
        if (disks.isEmpty()) {
            return;
        }
        boolean isSplit = disksBySite.size() == 2;
        Attachment attachment = site.awaitReply(GROUP_NAME, new GroupRequest.Attach(diskName, null, null))
                .attachment();
        String requestId = "remove-" + deployment.scheduler.getTimeMillis();
        boolean mayBeIncomplete = unwrittenCopies.contains(before.get(diskName)) && !isCopyComplete(site, diskName);
        boolean isRemoved = tryApply(site, disks, Map.of(), requestId);
        List<Backup> backups = site.awaitDetail(GROUP_NAME).backups().stream()
                .filter(backup -> backup.requestId().equals(requestId))
                .toList();
        backups.forEach(backup -> disksByBackupId.put(backup.id(), before));
        if (isRemoved) {
            removalCount++;
            boolean isCancelledCopy = backups.isEmpty() && mayBeIncomplete;
            if (!isCancelledCopy) {
                assertThat(isSplit).as("a removal during a split").isFalse();
                assertThat(backups).isNotEmpty();
            }
            assertThat(site.awaitReply(GROUP_NAME, new GroupRequest.Read(attachment, 0, 1))
                            .error())
                    .isEqualTo(DiskError.NOT_ACTIVE);
            checkBackups(site);
        }
    }

    private boolean isCopyComplete(Site site, String diskName) {
        GroupSpec spec = createSpec(disksBySite.get(site));
        return site.region().listNodes().stream()
                .filter(SimulatedNode::isAlive)
                .flatMap(node -> node.findGroupState(Names.deriveGroupId(GROUP_NAME)).stream())
                .max(Comparator.comparingLong(GroupState::getLogIndex))
                .map(state -> state.getChain().getLayout())
                .filter(layout -> layout.spec().equals(spec)
                        && !layout.listIncompleteDisks()
                                .contains(layout.diskNames().indexOf(diskName)))
                .isPresent();
    }

    private void addDisks(Site site) {
        Map<String, ByteBuffer> disks = new TreeMap<>(disksBySite.get(site));
        Map<String, DiskSource> sources = new TreeMap<>();
        List<String> backupIds = listKnownBackupIds(site);
        for (String diskName : DISK_NAMES) {
            if (disks.containsKey(diskName) || random.nextInt(3) == 0) {
                continue;
            }
            byte[] content = {};
            if (!backupIds.isEmpty() && random.nextInt(3) > 0) {
                String backupId = chooseElement(backupIds);
                String sourceName = chooseElement(disksByBackupId.get(backupId).keySet());
                sources.put(diskName, new DiskSource(backupId, sourceName));
                content = disksByBackupId.get(backupId).get(sourceName).array();
            }
            disks.put(diskName, allocateDisk(content.length).put(0, content));
            if (sources.containsKey(diskName)) {
                unwrittenCopies.add(disks.get(diskName));
            }
        }
        if (tryApply(site, disks, sources, "add")) {
            copyCount += sources.size();
        }
    }

    /** A request whose answer is lost may act until a later one has fenced it. */
    private boolean tryApply(
            Site site, Map<String, ByteBuffer> disks, Map<String, DiskSource> sources, String requestId) {
        GroupSpec spec = createSpec(disks);
        var request = new GroupRequest.ApplySpec(
                spec, false, site.awaitDetail(GROUP_NAME).logIndex(), true, requestId, "simulator", true, sources);
        CommandResult result = awaitResult(site, request);
        deployment.record("apply %s from %s in %s: %s"
                .formatted(spec.listDisks(), sources, site.region().getName(), result));
        if (result.outcome() != Outcome.DONE) {
            GroupReply.Detail detail = site.awaitDetail(GROUP_NAME);
            awaitResult(site, new GroupRequest.ApplySpec(detail.spec(), false, detail.logIndex(), false));
        }
        boolean hasActed = site.awaitDetail(GROUP_NAME).spec().equals(spec);
        assertThat(hasActed || result.outcome() != Outcome.DONE)
                .as("%s", result)
                .isTrue();
        if (hasActed) {
            recordState(site, disks);
        }
        return hasActed;
    }

    private CommandResult awaitResult(Site site, GroupRequest.ApplySpec request) {
        return repeatUntilAnswered(Duration.ofSeconds(15), () -> site.region().callGroup(GROUP_NAME, request))
                .result();
    }

    private void splitAndResync() {
        Site standby = deployment.getPeer(active);
        deployment.cutLink();
        standby.forceTakeover(GROUP_NAME);
        Map<String, ByteBuffer> recovered = readDisks(standby);
        assertThat(history).as("the states of the active side").contains(recovered);
        disksBySite.put(standby, recovered);
        for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
            if (random.nextInt(3) == 0) {
                deployment.healLink();
            }
            changeDisks(chooseElement(deployment.sites));
        }
        deployment.healLink();
        Site loser = chooseElement(deployment.sites);
        Site survivor = deployment.getPeer(loser);
        for (int attempt = 0; loser.awaitStatus(GROUP_NAME).state() != CustodyState.STANDBY; attempt++) {
            assertThat(attempt).as("attempts to resync").isLessThan(100);
            boolean needsTakeover = survivor.awaitStatus(GROUP_NAME).epoch()
                    < loser.awaitStatus(GROUP_NAME).epoch();
            (needsTakeover ? survivor : loser)
                    .runJob(
                            GROUP_NAME,
                            needsTakeover ? JobAction.TAKEOVER : JobAction.RESYNC,
                            needsTakeover,
                            JobTarget.NONE);
            deployment.scheduler.runFor(Duration.ofSeconds(1));
        }
        Map<String, ByteBuffer> lostDisks = disksBySite.remove(loser);
        loser.awaitDetail(GROUP_NAME).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.STAND_DOWN
                        && backup.region().equals(loser.region().getName()))
                .forEach(backup -> disksByBackupId.putIfAbsent(backup.id(), lostDisks));
        checkBackups(loser);
        active = survivor;
        awaitMirror();
    }

    private void awaitMirror() {
        repeatUntilAnswered(
                Duration.ofSeconds(1),
                () -> active.region()
                        .callGroup(GROUP_NAME, new GroupRequest.GetStatus())
                        .thenApply(status -> status.protection() == Protection.PROTECTED
                                        && status.lagSeconds() == 0
                                        && !status.splitBrainRisk()
                                ? status
                                : null));
        history.clear();
        unwrittenCopies.clear();
        history.add(disksBySite.get(active));
    }

    private void checkBackups(Site site) {
        for (Backup backup : site.awaitDetail(GROUP_NAME).backups()) {
            if (disksByBackupId.containsKey(backup.id())) {
                assertThat(readDisks(site, backup.spec(), backup.id()))
                        .as("backup %s", backup.id())
                        .isEqualTo(disksByBackupId.get(backup.id()));
            }
        }
    }

    private void checkBackupsAreReleased() {
        for (Site site : deployment.sites) {
            for (String backupId : listKnownBackupIds(site)) {
                CommandResult result =
                        site.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(backupId));
                assertThat(result.reason()).as("%s", result).isNotEqualTo(RefusalReason.BACKUP_IN_USE);
            }
        }
    }

    private List<String> listKnownBackupIds(Site site) {
        return site.awaitDetail(GROUP_NAME).backups().stream()
                .map(Backup::id)
                .filter(disksByBackupId::containsKey)
                .toList();
    }

    private Map<String, ByteBuffer> readDisks(Site site) {
        return readDisks(site, site.awaitDetail(GROUP_NAME).spec(), null);
    }

    private Map<String, ByteBuffer> readDisks(Site site, GroupSpec spec, String backupId) {
        Map<String, ByteBuffer> disks = new TreeMap<>();
        for (DiskSpec disk : spec.listDisks()) {
            var export = new ExportName(GROUP_NAME, disk.name(), null, backupId, null, null, backupId == null);
            disks.put(
                    disk.name(),
                    useDisk(
                            site,
                            export,
                            (handle, finish) -> handle.readData(
                                    0,
                                    (int) disk.sizeBytes(),
                                    reply -> finish.accept(
                                            reply.error() == null ? ByteBuffer.wrap(reply.data()) : null))));
        }
        return disks;
    }

    /** Repeats {@code request} on new connections until it passes a value other than null to its second argument. */
    private <T> T useDisk(Site site, ExportName export, BiConsumer<DiskHandle, Consumer<T>> request) {
        long startMillis = deployment.scheduler.getTimeMillis();
        return repeatUntilAnswered(Duration.ofSeconds(15), () -> {
            if (deployment.scheduler.getTimeMillis() - startMillis > 15_000) {
                site.confirmRestartIfCutOff(GROUP_NAME);
            }
            CompletableFuture<T> result = new CompletableFuture<>();
            SimulatedNode.NodeProcess process = site.region().chooseNode().getProcess();
            if (!process.loop().isRunning()) {
                return CompletableFuture.completedFuture(null);
            }
            process.loop()
                    .execute(() -> process.gateway().attachDisk(export, "local", attached -> {
                        if (!(attached instanceof AttachResult.Attached(DiskHandle handle))) {
                            result.complete(null);
                        } else if (result.isDone()) {
                            handle.closeHandle();
                        } else {
                            request.accept(handle, value -> {
                                handle.closeHandle();
                                result.complete(value);
                            });
                        }
                    }));
            return result;
        });
    }

    private <T> T repeatUntilAnswered(Duration attemptTimeout, Supplier<CompletableFuture<T>> call) {
        long deadlineMillis = deployment.scheduler.getTimeMillis()
                + Site.RECOVERY_TIMEOUT.multipliedBy(2).toMillis();
        while (true) {
            CompletableFuture<T> result = call.get();
            if (deployment.scheduler.tryRunUntil(result::isDone, attemptTimeout) && result.join() != null) {
                return result.join();
            }
            result.cancel(false);
            assertThat(deployment.scheduler.getTimeMillis())
                    .as("time without an answer")
                    .isLessThan(deadlineMillis);
            deployment.scheduler.runFor(Duration.ofMillis(200));
        }
    }

    private void recordState(Site site, Map<String, ByteBuffer> disks) {
        Map<String, ByteBuffer> state = new TreeMap<>(disks);
        disksBySite.put(site, state);
        recordRecoverableStates(state);
    }

    /** A takeover removes a disk whose copy is incomplete. */
    private void recordRecoverableStates(Map<String, ByteBuffer> state) {
        history.add(state);
        state.forEach((diskName, content) -> {
            if (unwrittenCopies.contains(content)) {
                Map<String, ByteBuffer> remaining = new TreeMap<>(state);
                remaining.remove(diskName);
                recordRecoverableStates(remaining);
            }
        });
    }

    private ByteBuffer allocateDisk(int minSizeBytes) {
        return ByteBuffer.allocate(Math.max(minSizeBytes, SIZE_UNIT_BYTES * (1 + random.nextInt(12))));
    }

    private <T> T chooseElement(Collection<T> elements) {
        return List.copyOf(elements).get(random.nextInt(elements.size()));
    }

    private static GroupSpec createSpec(Map<String, ByteBuffer> disks) {
        List<ServerSpec> servers = disks.entrySet().stream()
                .map(disk -> new ServerSpec(
                        disk.getKey(),
                        1,
                        null,
                        Map.of(),
                        Map.of(),
                        List.of(new DiskSpec(disk.getKey(), disk.getValue().capacity()))))
                .toList();
        return new GroupSpec(GROUP_NAME, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), servers);
    }
}
