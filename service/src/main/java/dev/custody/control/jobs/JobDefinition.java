package dev.custody.control.jobs;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Names;
import dev.custody.model.PlannedCustody;
import dev.custody.model.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a job that is fixed at its first submission.
 *
 * @param planGroupCount the number of rows of the whole plan, in both regions; null unless the job applies a plan
 * @param alternateKey null unless the job is stored under another key than {@code requestId}, which another team's job had taken
 */
public record JobDefinition(
        @Stored("requestId") String requestId,
        @Stored("parameters") JobParameters parameters,
        @Stored("operator") String operator,
        @Stored("submitTimeMillis") long submitTimeMillis,
        @Stored("groups") List<Group> groups,
        @Stored("planGroupCount") @Nullable Integer planGroupCount,
        @Stored("alternateKey") @Nullable String alternateKey) {
    public JobDefinition(
            String requestId, JobParameters parameters, String operator, long submitTimeMillis, List<Group> groups) {
        this(requestId, parameters, operator, submitTimeMillis, groups, null, null);
    }

    /** Returns what identifies the job in the {@link JobStore}. */
    public String getKey() {
        return requireNonNullElse(alternateKey, requestId);
    }

    /** Returns what identifies the job in its groups, and so in their backups, audit events and timelines in both regions. */
    public String getGroupRequestId() {
        return alternateKey == null
                ? requestId
                : Names.addJobNumber(requestId, alternateKey.substring(requestId.length() + 1));
    }

    /**
     * The group's status at submission.
     *
     * @param epoch null if its primary did not answer, or if {@code backupId} was selected but must not be changed
     * @param planned null unless the job applies a plan
     * @param mayRunServers false only if the group was known to have no running managed server
     * @param backupId null unless the job selects backups. It then has one entry for each, and those of one group are adjacent
     * @param peerEpoch for a stand-down, the peer's epoch that the client had seen or, failing that, a newer one that
     *     this region saw at submission
     * @param splitBrainRisk whether the group was flagged or, for a resume, cut off from its peer, so that both regions may have had the same role for it
     * @param jobDependencies the groups in its {@code start_after} that belong to this job
     * @param confirmedMessage for a clear or a restore in place, the message of the dry run that the operator has seen. Null below feature level 2
     */
    public record Group(
            @Stored("name") String name,
            @Stored("epoch") @Nullable Long epoch,
            @Stored("requestRecordCount") long requestRecordCount,
            @Stored("planned") @Nullable PlannedCustody planned,
            @Stored("mayRunServers") boolean mayRunServers,
            @Stored("backupId") @Nullable String backupId,
            @Stored("peerEpoch") @Nullable Long peerEpoch,
            @Stored("splitBrainRisk") boolean splitBrainRisk,
            @Stored("jobDependencies") List<String> jobDependencies,
            @Stored("confirmedMessage") @Nullable String confirmedMessage) {
        public Group {
            // Jobs of releases before 0.4.0 lack them.
            jobDependencies = requireNonNullElse(jobDependencies, List.of());
        }

        public Group(
                String name,
                @Nullable Long epoch,
                long requestRecordCount,
                @Nullable PlannedCustody planned,
                boolean mayRunServers,
                @Nullable String backupId) {
            this(name, epoch, requestRecordCount, planned, mayRunServers, backupId, null, false, List.of(), null);
        }

        public Group(String name, @Nullable Long epoch, long requestRecordCount) {
            this(name, epoch, requestRecordCount, null, true, null);
        }

        /** A null epoch keeps the one read at submission. A group that did not answer stays so. */
        public Group withExpectedEpochs(@Nullable Long confirmedEpoch, @Nullable Long newPeerEpoch) {
            return new Group(
                    name,
                    epoch == null || confirmedEpoch == null ? epoch : confirmedEpoch,
                    requestRecordCount,
                    planned,
                    mayRunServers,
                    backupId,
                    newPeerEpoch == null ? peerEpoch : newPeerEpoch,
                    splitBrainRisk,
                    jobDependencies,
                    confirmedMessage);
        }

        public Group withConfirmedMessage(@Nullable String message) {
            return new Group(
                    name,
                    epoch,
                    requestRecordCount,
                    planned,
                    mayRunServers,
                    backupId,
                    peerEpoch,
                    splitBrainRisk,
                    jobDependencies,
                    message);
        }

        public Group withJobDependencies(List<String> groupNames) {
            return new Group(
                    name,
                    epoch,
                    requestRecordCount,
                    planned,
                    mayRunServers,
                    backupId,
                    peerEpoch,
                    splitBrainRisk,
                    groupNames,
                    confirmedMessage);
        }
    }
}
