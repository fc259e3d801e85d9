package dev.custody.lab.local;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}. {@code linkProcess} is null once the link emulator has been stopped. */
public record ClusterState(
        List<LocalNode> nodes, URI linkControlUrl, @Nullable DetachedProcess linkProcess) {
    public LocalNode getNode(String nodeName) {
        return nodes.stream()
                .filter(node -> node.name().equals(nodeName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("unknown node \"%s\"; the cluster has %s"
                        .formatted(nodeName, nodes.stream().map(LocalNode::name).toList())));
    }

    @Nullable
    DetachedProcess findProcess(String processName) {
        return processName.equals(ClusterLayout.LINK_NAME)
                ? linkProcess
                : getNode(processName).findProcess();
    }

    ClusterState withProcess(String processName, @Nullable DetachedProcess process) {
        if (processName.equals(ClusterLayout.LINK_NAME)) {
            return new ClusterState(nodes, linkControlUrl, process);
        }
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.name().equals(processName) ? node.withProcess(process) : node)
                .toList();
        return new ClusterState(newNodes, linkControlUrl, linkProcess);
    }
}
