package dev.custody.control.jobs;

import dev.custody.group.rpc.GroupReply;
import dev.custody.model.CommandResult;
import java.util.HashMap;
import java.util.Map;

/** Adds up the space that the copies of one job's dry run would take, because each group judges a backup alone. */
public final class DryRunSpace {
    private final Map<String, Long> takenBytesByNode = new HashMap<>();

    /** Returns the result of the job's next row, given the rows that have been passed before. */
    public CommandResult judgeRow(GroupReply.Command reply) {
        GroupReply.SpaceDemand demand = reply.demand();
        if (demand == null) {
            return reply.result();
        }
        if (demand.nodeNames().stream()
                .anyMatch(node ->
                        takenBytesByNode.getOrDefault(node, 0L) + demand.requiredBytes() > demand.availableBytes())) {
            return demand.shortageResult();
        }
        demand.nodeNames().forEach(node -> takenBytesByNode.merge(node, demand.requiredBytes(), Long::sum));
        return reply.result();
    }
}
