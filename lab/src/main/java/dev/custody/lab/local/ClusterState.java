package dev.custody.lab.local;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}. {@code linkProcess} is null once the link emulator has been stopped.
 *
 * @param witnessProcesses the running ones of the witness and its link emulators, by name; null without a witness
 */
public record ClusterState(
        List<LocalNode> nodes,
        URI linkControlUrl,
        @Nullable DetachedProcess linkProcess,
        @Nullable Map<String, DetachedProcess> witnessProcesses) {
    boolean hasWitness() {
        return witnessProcesses != null;
    }

    public LocalNode getNode(String nodeName) {
        return nodes.stream()
                .filter(node -> node.name().equals(nodeName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown node \"%s\"; the cluster has %s"
                        .formatted(nodeName, nodes.stream().map(LocalNode::name).toList())));
    }

    @Nullable
    DetachedProcess findProcess(String processName) {
        if (LocalWitness.PROCESS_NAMES.contains(processName)) {
            return witnessProcesses == null ? null : witnessProcesses.get(processName);
        }
        return processName.equals(ClusterLayout.LINK_NAME)
                ? linkProcess
                : getNode(processName).findProcess();
    }

    ClusterState withProcess(String processName, @Nullable DetachedProcess process) {
        if (processName.equals(ClusterLayout.LINK_NAME)) {
            return new ClusterState(nodes, linkControlUrl, process, witnessProcesses);
        }
        if (LocalWitness.PROCESS_NAMES.contains(processName)) {
            Map<String, DetachedProcess> newProcesses =
                    new TreeMap<>(witnessProcesses == null ? Map.of() : witnessProcesses);
            newProcesses.compute(processName, (_, _) -> process);
            return new ClusterState(nodes, linkControlUrl, linkProcess, newProcesses);
        }
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.name().equals(processName) ? node.withProcess(process) : node)
                .toList();
        return new ClusterState(newNodes, linkControlUrl, linkProcess, witnessProcesses);
    }
}
