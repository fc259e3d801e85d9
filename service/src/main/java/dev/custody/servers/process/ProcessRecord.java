package dev.custody.servers.process;

import dev.custody.model.Stored;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the processes of one instance across restarts of the node. It is stored before the process starts, and
 * again with the {@code leader}. If the node dies in between, the instance ID in the process's environment finds it.
 *
 * @param dataDirectory tells this node's records from those of other nodes on the machine
 * @param leader the process that the driver started, which leads its own session
 * @param driver null in the records of releases up to 0.2.0
 * @param stopPhase null until the session is signalled, and in the records of releases up to 0.2.0
 */
record ProcessRecord(
        @Stored("formatVersion") int formatVersion,
        @Stored("dataDirectory") String dataDirectory,
        @Stored("instance") ServerInstance instance,
        @Stored("machineBootId") String machineBootId,
        @Stored("leader") @Nullable Leader leader,
        @Stored("driver") @Nullable Driver driver,
        @Stored("stopPhase") @Nullable StopPhase stopPhase) {
    static final int FORMAT_VERSION = 2;

    /** A pid is reused, but not with the same start time within one boot. */
    record Leader(
            @Stored("pid") long pid, @Stored("startTicks") long startTicks) {}

    /**
     * What a stop needs of the driver, whose definition can change or disappear while the instance runs.
     *
     * @param monitorSocket the absolute path of a virtual machine's monitor; null for a process
     * @param issuer the CA certificate of the instance's NBD credentials, in Base64; null without TLS, and before 0.5.0
     */
    record Driver(
            @Stored("stopGraceMillis") long stopGraceMillis,
            @Stored("monitorSocket") @Nullable String monitorSocket,
            @Stored("issuer") @Nullable String issuer) {}

    /** The stored names have equal lengths, because a record is overwritten without truncation. */
    enum StopPhase {
        /** The stop signal may not have been sent. Only 0.3.0 wrote this phase. */
        @Stored("requested")
        REQUESTED,
        /** The session has received SIGTERM. */
        @Stored("signalled")
        SIGNALLED
    }

    /** Without its driver's settings, a machine could only be stopped as by a power cut. */
    Driver requireDriver() {
        if (driver == null) {
            throw new IllegalArgumentException(
                    "server %s of group %s was started by release 0.2.0 or earlier, and cannot be adopted; shut it down before the upgrade, so that release 0.3.0 starts it again"
                            .formatted(instance.serverName(), instance.groupName()));
        }
        return driver;
    }

    ProcessRecord withStopPhase(StopPhase phase) {
        return new ProcessRecord(formatVersion, dataDirectory, instance, machineBootId, leader, driver, phase);
    }

    ProcessRecord withLeader(ProcessStatus process) {
        return new ProcessRecord(
                formatVersion,
                dataDirectory,
                instance,
                machineBootId,
                new Leader(process.pid(), process.startTicks()),
                driver,
                stopPhase);
    }

    /** {@code process} must be one of the instance's. The leader enters its own session only just after it starts. */
    boolean isInSession(ProcessStatus process) {
        return leader != null && (process.sessionId() == leader.pid() || process.pid() == leader.pid());
    }

    @Nullable
    ProcessStatus findLiveLeader() throws IOException {
        if (leader == null) {
            return null;
        }
        ProcessStatus process = ProcessStatus.findProcess(leader.pid());
        boolean isAlive = process != null
                && !process.zombie()
                && process.startTicks() == leader.startTicks()
                && machineBootId.equals(ProcessStatus.readMachineBootId());
        return isAlive ? process : null;
    }
}
