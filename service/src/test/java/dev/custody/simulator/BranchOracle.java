package dev.custody.simulator;

import static dev.custody.simulator.RegionRecord.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.simulator.SessionRecorder.Claim;
import dev.custody.simulator.SessionRecorder.Session;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks, after a run, what one region did with its peer's branches: those that it adopted, and those that it kept. */
record BranchOracle(RegionRecord local, RegionRecord peer, BackupCatalog backups) {
    void checkBranches() {
        local.listDoneJobs(JobAction.RESYNC).forEach(this::checkAdoption);
        local.listDoneJobs(JobAction.KEEP_BRANCH).forEach(this::checkAgeClaims);
        local.detail().backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.PEER_BRANCH
                        && backup.region().equals(peer.regionName()))
                .forEach(backup -> checkLabel(backups.getContent(backup.id())));
    }

    /** After a stand-down, the region holds no write from before the survivor's epoch that the survivor lacked then. */
    private void checkAdoption(Job resync) {
        long survivorEpoch = getResult(resync).epoch();
        Optional<Session> survivor = peer.sessions().stream()
                .filter(session -> session.epoch() == survivorEpoch)
                .findFirst();
        Optional<Session> next = local.sessions().stream()
                .filter(session -> session.epoch() > survivorEpoch)
                .findFirst();
        if (survivor.isEmpty() || next.isEmpty()) {
            return;
        }
        Version recovered = next.get().found();
        findWriter(recovered)
                .filter(writer -> writer.epoch() < survivorEpoch
                        && !wasReplaced(writer.epoch(), next.get().epoch()))
                .ifPresent(writer -> assertThat(survivor.get().found().includes(recovered))
                        .as(
                                "after %s, %s holds %s of epoch %d, which is no state of the survivor's %s",
                                resync.getRequestId(),
                                local.regionName(),
                                recovered,
                                writer.epoch(),
                                survivor.get().found())
                        .isTrue());
    }

    /** A branch never moves back, so it holds what was claimed earlier, unless it is from before the peer's stand-down. */
    private void checkAgeClaims(Job keep) {
        BackupCatalog.Content kept = backups.getContent(getResult(keep).backupId());
        long epoch = kept.label().epoch();
        for (Claim claim : peer.branchClaims()) {
            if (kept.version() != null
                    && claim.timeMillis() < keep.definition().submitTimeMillis()
                    && claim.epoch() >= epoch
                    && peer.detail().history().stream()
                            .noneMatch(event -> event.action().equals("stand_down")
                                    && event.epoch() > epoch
                                    && event.epoch() < claim.epoch())) {
                assertThat(kept.version().includes(claim.version()))
                        .as(
                                "%s kept %s of epoch %d, which violates %s",
                                keep.getRequestId(), kept.version(), epoch, claim)
                        .isTrue();
            }
        }
    }

    /** The backup has every write that the labelled epoch acknowledged before the labelled time, and none of a later epoch. */
    private void checkLabel(BackupCatalog.Content kept) {
        Backup label = kept.label();
        if (kept.version() == null) {
            return;
        }
        findWriter(kept.version())
                .ifPresent(writer -> assertThat(writer.epoch())
                        .as("epoch of the newest write in %s", label)
                        .isLessThanOrEqualTo(label.epoch()));
        for (Session session : peer.sessions()) {
            Version expected = session.acknowledged().findAcknowledgedBefore(BackupCatalog.getSealMillis(label));
            if (session.epoch() == label.epoch() && session.hasWritten(expected)) {
                assertThat(kept.version().includes(expected))
                        .as("%s holds %s, expected at least %s", label, kept.version(), expected)
                        .isTrue();
            }
        }
    }

    private Optional<Session> findWriter(Version version) {
        return Stream.concat(local.sessions().stream(), peer.sessions().stream())
                .filter(session -> session.hasWritten(version))
                .findFirst();
    }

    private boolean wasReplaced(long afterEpoch, long lastEpoch) {
        return local.wasReplaced(afterEpoch, lastEpoch) || peer.wasReplaced(afterEpoch, lastEpoch);
    }
}
