package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.mirror.Snapshot;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.simulator.SessionRecorder.Claim;
import dev.custody.simulator.SessionRecorder.Session;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks every image of one group after a run, by replaying each region's history beside its client's sessions. Only a
 * restore or a creation may drop a write from the disks, and a restore in place keeps it in a backup.
 */
final class ContentOracle {
    /**
     * What a region's disks may hold.
     *
     * @param exact empty if the content may have come from the peer region
     * @param minimum null, or what the content includes unless it was replaced after the claim's epoch
     * @param spec null, or a spec whose disks can only have grown
     */
    private record Expectation(List<Version> exact, Claim minimum, GroupSpec spec) {
        static final Expectation UNKNOWN = new Expectation(List.of(), null, null);
    }

    private record Observation(String subject, long epoch, Version version) {}

    private final List<RegionRecord> regions;
    private final BackupCatalog backups;
    private final Version initialVersion;
    private final ContentOracle origin;
    private final List<Claim> claims = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();

    /** {@code origin} is null unless the group is a drill. It must have been checked already. */
    ContentOracle(List<RegionRecord> regions, BackupCatalog backups, Version initialVersion, ContentOracle origin) {
        this.regions = regions;
        this.backups = backups;
        this.initialVersion = initialVersion;
        this.origin = origin;
    }

    void checkImages() {
        for (RegionRecord region : regions) {
            claims.addAll(region.claims());
            new Replay(region).checkRegion();
        }
        for (Observation observation : observations) {
            claims.stream()
                    .filter(claim -> claim.epoch() < observation.epoch())
                    .forEach(claim -> checkClaim(claim, observation));
        }
    }

    private void checkClaim(Claim claim, Observation observation) {
        if (!observation.version().includes(claim.version()) && !wasReplaced(claim.epoch(), observation.epoch())) {
            throw new AssertionError("%s violates %s".formatted(observation, claim));
        }
    }

    private boolean wasReplaced(long afterEpoch, long lastEpoch) {
        return regions.stream().anyMatch(region -> region.wasReplaced(afterEpoch, lastEpoch));
    }

    /** Excludes the writes of clones and drills, which share the tree of versions. */
    private void checkOwnership(Observation observation) {
        Version version = observation.version();
        boolean wasWritten = regions.stream()
                .flatMap(region -> region.sessions().stream())
                .anyMatch(session -> session.hasWritten(version));
        boolean wasRestored = regions.stream()
                .anyMatch(region -> region.detail().history().stream()
                        .filter(region::replacesContent)
                        .anyMatch(event -> version.equals(
                                event.action().equals("create")
                                        ? initialVersion
                                        : getSource(region, event).version())));
        assertThat(wasWritten || wasRestored)
                .as("%s, which the group never held", observation)
                .isTrue();
    }

    private BackupCatalog.Content getSource(RegionRecord region, HistoryEvent restore) {
        return backups.getContent(
                RegionRecord.getTarget(region.getJob(restore.requestId())).backupId());
    }

    /** A drill starts from a state of its origin that has everything reported as mirrored before the request. */
    private void checkDrillImage(Observation observation, long submitTimeMillis) {
        checkOwnership(observation);
        claims.stream()
                .filter(claim -> claim.timeMillis() < submitTimeMillis)
                .forEach(claim -> checkClaim(
                        claim, new Observation(observation.subject(), Long.MAX_VALUE, observation.version())));
    }

    private static void checkDisksKept(GroupSpec expected, GroupSpec actual, Observation observation) {
        for (DiskSpec disk : expected.listDisks()) {
            assertThat(actual.listDisks())
                    .as("disks of %s, expected at least %s", observation, disk)
                    .anyMatch(kept -> kept.name().equals(disk.name()) && kept.sizeBytes() >= disk.sizeBytes());
        }
    }

    private final class Replay {
        private final RegionRecord region;
        private final Iterator<HistoryEvent> events;
        private Expectation expectation = Expectation.UNKNOWN;
        private long issuedEpoch;
        private long drillSubmitTimeMillis;

        Replay(RegionRecord region) {
            this.region = region;
            this.events = region.detail().history().iterator();
        }

        void checkRegion() {
            for (Session session : region.sessions()) {
                boolean isNewEpoch = issuedEpoch < session.epoch();
                while (issuedEpoch < session.epoch()) {
                    applyEvent(events.next());
                }
                // Within an epoch, a session may have started from a delayed, and so older, spec.
                checkImage("the disks", session.epoch(), session.found(), isNewEpoch ? session.spec() : null);
                expectation = new Expectation(
                        Stream.concat(Stream.of(session.acknowledged()), session.unanswered().stream())
                                .toList(),
                        new Claim(issuedEpoch, 0, session.acknowledged(), "an acknowledgement"),
                        session.spec());
            }
            events.forEachRemaining(this::applyEvent);
        }

        private void applyEvent(HistoryEvent event) {
            if (region.issuesEpoch(event)) {
                issuedEpoch = event.epoch();
            }
            switch (event.action()) {
                case "create" -> expectExactly(initialVersion, null);
                case "release" -> releaseCustody();
                case "failover" -> {
                    claimHandover(region.getJob(event.requestId()));
                    releaseCustody();
                }
                case "create_backup" -> checkRecoveryPoint(event);
                case "stand_down" -> {
                    checkBackup(event);
                    checkFork(event);
                    expectation = Expectation.UNKNOWN;
                }
                case "restore_in_place" -> {
                    checkBackup(event);
                    checkFigures(event);
                    expectSource(event);
                }
                case "restore_as_group" -> {
                    if (region.isCloneCreation(event)) {
                        expectSource(event);
                    }
                }
                case "start_drill" ->
                    drillSubmitTimeMillis =
                            region.getJob(event.requestId()).definition().submitTimeMillis();
                case "delete_group", "stop_drill" -> {
                    if (RegionRecord.hasKeptFinalState(region.getJob(event.requestId()))) {
                        checkBackup(event);
                    }
                    expectation = Expectation.UNKNOWN;
                }
                default -> {
                    // The disks are unaffected.
                }
            }
        }

        /** A handover leaves no event, so from here the region may have followed its peer. */
        private void releaseCustody() {
            expectation = new Expectation(List.of(), expectation.minimum(), null);
        }

        private void claimHandover(Job failover) {
            if (RegionRecord.getResult(failover).outcome() == Outcome.DONE
                    && !expectation.exact().isEmpty()) {
                claims.add(new Claim(
                        issuedEpoch,
                        Long.MAX_VALUE,
                        expectation.minimum().version(),
                        "failover " + failover.getRequestId()));
            }
        }

        private void expectSource(HistoryEvent restore) {
            BackupCatalog.Content source = getSource(region, restore);
            expectExactly(source.version(), source.label().spec());
        }

        private void expectExactly(Version version, GroupSpec spec) {
            expectation = new Expectation(
                    List.of(version), new Claim(issuedEpoch, 0, version, "a restore or creation"), spec);
        }

        private void checkBackup(HistoryEvent event) {
            BackupCatalog.Content backup = backups.getContent(
                    RegionRecord.getResult(region.getJob(event.requestId())).backupId());
            Backup label = backup.label();
            assertThat(List.of(label.region(), label.requestId()))
                    .isEqualTo(List.of(region.regionName(), event.requestId()));
            if (backup.version() != null || !expectation.exact().isEmpty()) {
                checkImage("backup " + label.id(), label.epoch(), backup.version(), label.spec());
            }
        }

        /** The fork is the newest version that both sides include, unless a restore or a creation has replaced it on one. */
        private void checkFork(HistoryEvent standDown) {
            BackupCatalog.Content backup = backups.getContent(
                    RegionRecord.getResult(region.getJob(standDown.requestId())).backupId());
            String forkId = Names.formatForkId(backup.label().id());
            if (backup.label().forkSnapshot().equals(Snapshot.INITIAL.id())
                    || wasReplaced(findWriteEpoch(forkId), standDown.epoch())) {
                return;
            }
            regions.stream()
                    .flatMap(side -> side.sessions().stream())
                    .filter(session -> session.epoch() == standDown.epoch() && backup.version() != null)
                    .forEach(session -> assertThat(backups.getContent(forkId).version())
                            .as("the fork of backup %s", backup.label().id())
                            .isEqualTo(backup.version().findCommonAncestor(session.found())));
        }

        /** Returns the first epoch that held the fork's version. An unmirrored restore can lie between it and the takeover. */
        private long findWriteEpoch(String forkId) {
            return regions.stream()
                    .flatMap(side -> side.sessions().stream())
                    .filter(session -> backups.wasRead(forkId)
                            && backups.getContent(forkId).version() != null
                            && session.hasWritten(backups.getContent(forkId).version()))
                    .mapToLong(Session::epoch)
                    .min()
                    .orElse(1);
        }

        /** A point holds every write that its history had acknowledged before the request. */
        private void checkRecoveryPoint(HistoryEvent creation) {
            Job job = region.getJob(creation.requestId());
            BackupCatalog.Content point =
                    backups.getContent(RegionRecord.getResult(job).backupId());
            var observation = new Observation("point " + point.label().id(), creation.epoch(), point.version());
            checkOwnership(observation);
            region.sessions().stream()
                    .filter(session -> session.epoch() == creation.epoch())
                    .map(session -> session.acknowledged()
                            .findAcknowledgedBefore(job.definition().submitTimeMillis()))
                    .forEach(version ->
                            checkClaim(new Claim(creation.epoch(), 0, version, "an acknowledgement"), observation));
        }

        /** The backup of a restore may show 0 B only if it equals what replaced it. */
        private void checkFigures(HistoryEvent restore) {
            String backupId =
                    RegionRecord.getResult(region.getJob(restore.requestId())).backupId();
            Version version = backups.getContent(backupId).version();
            if (version != null && backups.wasListedAsEmpty(backupId)) {
                assertThat(version)
                        .as("backup %s, which shows 0 B", backupId)
                        .isEqualTo(getSource(region, restore).version());
            }
        }

        private void checkImage(String name, long epoch, Version version, GroupSpec spec) {
            var observation = new Observation(
                    "%s of %s in %s".formatted(name, region.getGroupName(), region.regionName()), epoch, version);
            if (!expectation.exact().isEmpty()) {
                assertThat(version).as(observation.toString()).isIn(expectation.exact());
            } else if (origin != null) {
                origin.checkDrillImage(observation, drillSubmitTimeMillis);
            } else {
                checkOwnership(observation);
                if (expectation.minimum() != null) {
                    checkClaim(expectation.minimum(), observation);
                }
            }
            if (expectation.spec() != null && spec != null) {
                checkDisksKept(expectation.spec(), spec, observation);
            }
            observations.add(observation);
        }
    }
}
