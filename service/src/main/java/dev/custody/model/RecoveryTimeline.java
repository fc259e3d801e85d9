package dev.custody.model;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One region's part in a request that stops or starts a group's servers. Times are this region's wall clock, and null for a
 * step that has not happened here.
 *
 * @param epoch the epoch since which the group is active; 0 for a failover's source and a drill's origin
 * @param jobDependencies the groups in {@code start_after} that the same job moves
 * @param snapshotAgeMillis an upper bound on the time whose writes the recovered disks lack; null if none is known
 * @param stopMillis when the servers were ordered to stop
 * @param releaseMillis when they had stopped, and the disks were fenced
 */
public record RecoveryTimeline(
        @Wire(1) @Stored("requestId") String requestId,
        @Wire(2) @Stored("epoch") long epoch,
        @Wire(3) @Stored("jobDependencies") List<String> jobDependencies,
        @Wire(4) @Stored("snapshotAgeMillis") @Nullable Long snapshotAgeMillis,
        @Wire(5) @Stored("stopMillis") @Nullable Long stopMillis,
        @Wire(6) @Stored("releaseMillis") @Nullable Long releaseMillis,
        @Wire(7) @Stored("activeMillis") @Nullable Long activeMillis,
        @Wire(8) @Stored("startup") Startup startup) {
    /**
     * The steps that follow an activation.
     *
     * @param startMillis when the wait for {@code start_after} ended
     * @param readyMillis when all managed servers were first ready together
     * @param pendingHooks those that were configured when {@code hostsDigest} was set, and have not succeeded since
     * @param notes the results of waits and hooks that did not simply succeed
     * @param hostsDigest identifies the managed servers and their hosts, as they last were when all were ready
     */
    public record Startup(
            @Wire(1) @Stored("startMillis") @Nullable Long startMillis,
            @Wire(2) @Stored("readyMillis") @Nullable Long readyMillis,
            @Wire(3) @Stored("pendingHooks") List<String> pendingHooks,
            @Wire(4) @Stored("notes") List<String> notes,
            @Wire(5) @Stored("hostsDigest") @Nullable UUID hostsDigest) {
        private static final Startup NONE = new Startup(null, null, List.of(), List.of(), null);
        private static final int MAX_NOTE_COUNT = 4;
        private static final int MAX_NOTE_LENGTH = 400;

        /** Begins the note of a start by force. It is stored, and is that start's only mark. */
        public static final String FORCE_NOTE_PREFIX = "started without waiting for ";

        public boolean wasForced() {
            return findForceNote() != null;
        }

        public @Nullable String findForceNote() {
            return notes.stream()
                    .filter(note -> note.startsWith(FORCE_NOTE_PREFIX))
                    .findFirst()
                    .orElse(null);
        }

        public Startup withStart(long timeMillis) {
            return new Startup(timeMillis, readyMillis, pendingHooks, notes, hostsDigest);
        }

        /** Keeps the time of the first readiness. */
        public Startup withReadiness(long timeMillis, List<String> hookNames, UUID newHostsDigest) {
            return new Startup(
                    startMillis, requireNonNullElse(readyMillis, timeMillis), hookNames, notes, newHostsDigest);
        }

        public Startup withoutHook(String hookName) {
            return new Startup(
                    startMillis,
                    readyMillis,
                    pendingHooks.stream().filter(name -> !name.equals(hookName)).toList(),
                    notes,
                    hostsDigest);
        }

        /** Keeps the newest notes, and the first of a start by force. */
        public Startup withNote(String note) {
            String text = note.length() <= MAX_NOTE_LENGTH ? note : note.substring(0, MAX_NOTE_LENGTH) + "...";
            List<String> newNotes = new ArrayList<>(
                    Stream.concat(notes.stream(), Stream.of(text)).distinct().toList());
            if (newNotes.size() > MAX_NOTE_COUNT) {
                newNotes.remove(newNotes.getFirst().startsWith(FORCE_NOTE_PREFIX) ? 1 : 0);
            }
            return new Startup(startMillis, readyMillis, pendingHooks, List.copyOf(newNotes), hostsDigest);
        }
    }

    public static RecoveryTimeline createForActivation(
            String requestId,
            long epoch,
            List<String> jobDependencies,
            @Nullable Long snapshotAgeMillis,
            long activeMillis) {
        return new RecoveryTimeline(
                requestId, epoch, jobDependencies, snapshotAgeMillis, null, null, activeMillis, Startup.NONE);
    }

    public static RecoveryTimeline createForRelease(
            String requestId, List<String> jobDependencies, long stopMillis, long releaseMillis) {
        return new RecoveryTimeline(requestId, 0, jobDependencies, null, stopMillis, releaseMillis, null, Startup.NONE);
    }

    public static RecoveryTimeline createForDrillOrigin(
            String requestId, List<String> jobDependencies, @Nullable Long snapshotAgeMillis) {
        return new RecoveryTimeline(requestId, 0, jobDependencies, snapshotAgeMillis, null, null, null, Startup.NONE);
    }

    public RecoveryTimeline withStartup(Startup newStartup) {
        return new RecoveryTimeline(
                requestId,
                epoch,
                jobDependencies,
                snapshotAgeMillis,
                stopMillis,
                releaseMillis,
                activeMillis,
                newStartup);
    }

    public RecoveryTimeline withSnapshotAge(long ageMillis) {
        return new RecoveryTimeline(
                requestId, epoch, jobDependencies, ageMillis, stopMillis, releaseMillis, activeMillis, startup);
    }

    public RecoveryTimeline withRequestId(String newRequestId) {
        return new RecoveryTimeline(
                newRequestId,
                epoch,
                jobDependencies,
                snapshotAgeMillis,
                stopMillis,
                releaseMillis,
                activeMillis,
                startup);
    }
}
