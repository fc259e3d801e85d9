package dev.custody.servers.process;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One scan of the machine's live processes, indexed by all that can tie a process to an instance. */
final class ProcessScan {
    private final Map<Long, ProcessStatus> processesByPid = new HashMap<>();
    private final Map<Long, List<ProcessStatus>> processesBySessionId = new HashMap<>();
    private final Map<Long, List<ProcessStatus>> processesByParentPid = new HashMap<>();

    /** The processes that have an instance's ID in their environment, or its record open. */
    private final Map<String, List<ProcessStatus>> processesByInstanceId = new HashMap<>();

    /** The processes that have neither, by their {@link InstanceTag}. */
    private final Map<String, List<ProcessStatus>> processesByTag = new HashMap<>();

    private final Map<Long, ProcessRecord> recordsByPid = new HashMap<>();
    private final Map<UUID, ProcessRecord> inheritedRecords = new LinkedHashMap<>();

    private ProcessScan() {}

    static ProcessScan scanProcesses() throws IOException {
        return new ProcessScan().scanAgain();
    }

    /** Reading a process's record costs several times as much as its status, so the new scan takes over those that this one has read. */
    ProcessScan scanAgain() throws IOException {
        var scan = new ProcessScan();
        for (ProcessStatus process : ProcessStatus.listLiveProcesses()) {
            // This process opens records too, under any descriptor.
            if (process.pid() != ProcessHandle.current().pid()) {
                ProcessStatus known = processesByPid.get(process.pid());
                boolean isKnown = known != null && known.startTicks() == process.startTicks();
                scan.addProcess(process, isKnown ? recordsByPid.get(process.pid()) : null);
            }
        }
        return scan;
    }

    Collection<ProcessStatus> listAllProcesses() {
        return processesByPid.values();
    }

    Collection<ProcessRecord> listInheritedRecords() {
        return inheritedRecords.values();
    }

    /**
     * Lists the processes of {@code record}'s instance, oldest first: its leader and session, those that carry its ID,
     * its tag or its record, {@code knownProcesses}, and the descendants of all these.
     *
     * @param knownProcesses the result of the previous call, or null if the caller has not been watching the instance
     */
    List<ProcessStatus> listProcesses(ProcessRecord record, @Nullable List<ProcessStatus> knownProcesses)
            throws IOException {
        List<ProcessStatus> candidates = new ArrayList<>(processesByInstanceId.getOrDefault(
                record.instance().instanceId().toString(), List.of()));
        candidates.addAll(processesByTag.getOrDefault(
                InstanceTag.formatTag(record.instance().instanceId()), List.of()));
        if (knownProcesses != null) {
            knownProcesses.forEach(known -> addIfAlive(known.pid(), known.startTicks(), candidates));
        }
        ProcessRecord.Leader leader = record.leader();
        if (leader != null && record.machineBootId().equals(ProcessStatus.readMachineBootId())) {
            // The leader enters its own session only just after it starts.
            addIfAlive(leader.pid(), leader.startTicks(), candidates);
            // Linux reuses no pid that is still a session's ID. But a session may have ended unobserved, and another
            // begun.
            ProcessStatus pidHolder = processesByPid.get(leader.pid());
            boolean isPidReused = pidHolder != null && pidHolder.startTicks() != leader.startTicks();
            if (!isPidReused && (knownProcesses != null || !candidates.isEmpty())) {
                candidates.addAll(processesBySessionId.getOrDefault(leader.pid(), List.of()));
            }
        }
        Map<Long, ProcessStatus> members = new HashMap<>();
        while (!candidates.isEmpty()) {
            ProcessStatus process = candidates.removeLast();
            if (members.putIfAbsent(process.pid(), process) == null) {
                candidates.addAll(processesByParentPid.getOrDefault(process.pid(), List.of()));
            }
        }
        return members.values().stream()
                .sorted(Comparator.comparingLong(ProcessStatus::startTicks).thenComparingLong(ProcessStatus::pid))
                .toList();
    }

    private void addIfAlive(long pid, long startTicks, List<ProcessStatus> processes) {
        ProcessStatus process = processesByPid.get(pid);
        if (process != null && process.startTicks() == startTicks) {
            processes.add(process);
        }
    }

    private void addProcess(ProcessStatus process, @Nullable ProcessRecord knownRecord) throws IOException {
        processesByPid.put(process.pid(), process);
        addToIndex(processesBySessionId, process.sessionId(), process);
        addToIndex(processesByParentPid, process.parentPid(), process);
        ProcessRecord record = knownRecord != null ? knownRecord : ProcessRecordStore.findInheritedRecord(process);
        if (record != null) {
            recordsByPid.put(process.pid(), record);
            inheritedRecords.putIfAbsent(record.instance().instanceId(), record);
        }
        String instanceId = record == null
                ? process.findVariable(ServerEnvironment.INSTANCE_ID)
                : record.instance().instanceId().toString();
        if (instanceId != null) {
            addToIndex(processesByInstanceId, instanceId, process);
            return;
        }
        String tag = InstanceTag.findTag(process);
        if (tag != null) {
            addToIndex(processesByTag, tag, process);
        }
    }

    private static <K> void addToIndex(Map<K, List<ProcessStatus>> index, K key, ProcessStatus process) {
        index.computeIfAbsent(key, _ -> new ArrayList<>()).add(process);
    }
}
