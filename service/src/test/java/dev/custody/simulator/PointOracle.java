package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Follows both regions' lists of scheduled points, and checks their content, their times, their removal and their selection. */
final class PointOracle {
    static final GroupRequest.GetDetail LIST_REQUEST = new GroupRequest.GetDetail(null, true, List.of());
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private record Listing(long logIndex, Map<String, Backup> points) {}

    private record Copy(String regionName, String pointId) {}

    private final Deployment deployment;
    private final GroupOracle versions;
    private final BackupCatalog contents;
    private final long minKeepMillis;
    private final Map<String, Listing> listingsByRegionName = new HashMap<>();
    private final Set<Copy> listedCopies = new HashSet<>();
    private final Map<Copy, Long> removalMillis = new HashMap<>();
    private final NavigableMap<Long, Integer> versionCountsByMillis = new TreeMap<>();
    private long skippedMillis;
    private boolean hasWrongClock;
    private boolean hasLackedSpace;

    PointOracle(Deployment deployment, GroupOracle versions, long minKeepMillis) {
        this.deployment = deployment;
        this.versions = versions;
        this.contents = new BackupCatalog(versions);
        this.minKeepMillis = minKeepMillis;
        pollRegions();
    }

    void recordClockStep() {
        hasWrongClock = true;
    }

    void recordSkippedTime(Duration duration) {
        skippedMillis += duration.toMillis();
    }

    void recordSpaceShortage() {
        hasLackedSpace = true;
    }

    List<Backup> listPoints(Site site) {
        return List.copyOf(getListing(site.region().getName()).points().values());
    }

    /** A point holds every write of its epoch that was acknowledged before its time, and none that was sent after it. */
    void checkContents(Site site, List<SessionRecorder.Session> sessions) {
        for (Backup point : listPoints(site)) {
            if (!contents.tryReadOnce(site, point)) {
                return;
            }
            Version version = contents.getContent(point.id()).version();
            long timeMillis = BackupCatalog.getSealMillis(point);
            Map.Entry<Long, Integer> laterCount = versionCountsByMillis.higherEntry(timeMillis);
            if (hasWrongClock || laterCount == null) {
                continue;
            }
            assertThat(version.getNumber()).as("newest write in %s", point.id()).isLessThan(laterCount.getValue());
            for (SessionRecorder.Session session : sessions) {
                Version acknowledged = session.acknowledged().findAcknowledgedBefore(timeMillis);
                if (session.epoch() == point.epoch() && session.hasWritten(acknowledged)) {
                    assertThat(version.includes(acknowledged))
                            .as("%s holds %s", point.id(), acknowledged)
                            .isTrue();
                }
            }
        }
    }

    /** {@code live} is on the disks, and {@code selected} is null if the region found no point at {@code timeMillis}. */
    void checkSelection(
            Backup selected,
            long timeMillis,
            List<Backup> stored,
            Version live,
            List<SessionRecorder.Session> sessions) {
        if (selected != null) {
            assertThat(selected.sealTimeMillis()).isLessThanOrEqualTo(timeMillis);
            assertThat(!contents.wasRead(selected.id())
                            || live.includes(contents.getContent(selected.id()).version()))
                    .as("the disks descend from %s", selected.id())
                    .isTrue();
        }
        assertThat(stored)
                .as("ancestors between %s and timeMillis=%d", selected, timeMillis)
                .noneMatch(point -> point.sealTimeMillis() <= timeMillis
                        && (selected == null || point.sealTimeMillis() > selected.sealTimeMillis())
                        && isCertainAncestor(point, live, sessions));
    }

    /** A lock that a region has confirmed keeps its copy for the whole duration. */
    void checkLocks(Site site) {
        for (Job job : site.operator().listJobs()) {
            JobTarget target = RegionRecord.getTarget(job);
            if (target.holdSeconds() != null && RegionRecord.getResult(job).outcome() == Outcome.DONE) {
                assertThat(removalMillis.getOrDefault(
                                new Copy(site.region().getName(), target.backupId()), Long.MAX_VALUE))
                        .as("removal of the locked %s", target.backupId())
                        .isGreaterThanOrEqualTo(job.definition().submitTimeMillis() + target.holdSeconds() * 1_000);
            }
        }
    }

    /** Thinning can remove a copy before a listing shows it. */
    boolean hasCopiedAllPoints() {
        return hasLackedSpace
                || deployment.sites.stream()
                        .allMatch(site -> listPoints(site).stream()
                                .allMatch(point -> listedCopies.contains(new Copy(
                                        deployment.getPeer(site).region().getName(), point.id()))));
    }

    /** Equal content alone proves no descent, but a later write of the point's own epoch does. */
    private boolean isCertainAncestor(Backup point, Version live, List<SessionRecorder.Session> sessions) {
        return contents.wasRead(point.id())
                && sessions.stream()
                        .filter(session -> session.epoch() == point.epoch())
                        .anyMatch(session -> {
                            Version shared = live.findCommonAncestor(session.acknowledged());
                            Version version = contents.getContent(point.id()).version();
                            return session.hasWritten(shared) && shared.includes(version) && !shared.equals(version);
                        });
    }

    /** Returns a lower bound on the time at which {@code point} stopped being the newest. Its content gives one without any clock. */
    private long computeMinSupersessionMillis(Backup point) {
        if (!hasWrongClock) {
            return Objects.requireNonNullElse(point.supersededTimeMillis(), point.sealTimeMillis())
                    - SimulatedEventLoop.WALL_CLOCK_ORIGIN_MILLIS;
        }
        int versionNumber = contents.wasRead(point.id())
                ? contents.getContent(point.id()).version().getNumber()
                : 0;
        return versionCountsByMillis.entrySet().stream()
                .filter(entry -> entry.getValue() <= versionNumber)
                .mapToLong(Map.Entry::getKey)
                .max()
                .orElse(0);
    }

    private void pollRegions() {
        Scheduler scheduler = deployment.scheduler;
        long requestMillis = scheduler.getTimeMillis();
        versionCountsByMillis.put(requestMillis, versions.countVersions());
        for (Site site : deployment.sites) {
            site.region()
                    .callGroup(versions.getGroupName(), LIST_REQUEST)
                    .thenAccept(detail -> scheduler.schedule(
                            Duration.ZERO, () -> recordListing(site.region().getName(), detail)));
        }
        scheduler.schedule(POLL_INTERVAL, this::pollRegions);
    }

    private Listing getListing(String regionName) {
        return listingsByRegionName.getOrDefault(regionName, new Listing(0, Map.of()));
    }

    private void recordListing(String regionName, GroupReply.Detail detail) {
        Listing previous = getListing(regionName);
        if (detail.logIndex() < previous.logIndex()) {
            return;
        }
        Map<String, Backup> points = new LinkedHashMap<>();
        detail.backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.SCHEDULE)
                .forEach(point -> points.put(point.id(), point));
        points.keySet().forEach(pointId -> listedCopies.add(new Copy(regionName, pointId)));
        assertThat(points.isEmpty() && !previous.points().isEmpty())
                .as("%s has lost its newest point", regionName)
                .isFalse();
        long nowMillis = deployment.scheduler.getTimeMillis() + skippedMillis;
        for (String pointId : previous.points().keySet()) {
            var copy = new Copy(regionName, pointId);
            if (!points.containsKey(pointId)
                    && removalMillis.put(copy, nowMillis) == null
                    && !hasLackedSpace
                    && skippedMillis < PointSchedule.REMOVAL_DELAY.toMillis()) {
                assertThat(nowMillis
                                - computeMinSupersessionMillis(previous.points().get(pointId)))
                        .as("retention of %s", copy)
                        .isGreaterThanOrEqualTo(minKeepMillis);
            }
        }
        listingsByRegionName.put(regionName, new Listing(detail.logIndex(), points));
    }
}
