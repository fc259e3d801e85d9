package dev.custody.lab.bench.storm;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The nodes that must read and store the most payload. Their bytes over the probe's rate give the node bound. */
record BusiestNodes(NodeLoad source, NodeLoad replica) {
    record NodeLoad(String node, long payloadBytes) {}

    static BusiestNodes findBusiestNodes(List<TransferPlacement> placements, ToLongFunction<String> getPayloadBytes) {
        return new BusiestNodes(
                findBusiestNode(placements, TransferPlacement.Role.SOURCE, getPayloadBytes),
                findBusiestNode(placements, TransferPlacement.Role.REPLICA, getPayloadBytes));
    }

    private static NodeLoad findBusiestNode(
            List<TransferPlacement> placements, TransferPlacement.Role role, ToLongFunction<String> getPayloadBytes) {
        Map<String, Long> bytesByNode = placements.stream()
                .filter(placement -> placement.role() == role)
                .collect(Collectors.toMap(
                        TransferPlacement::node,
                        placement -> getPayloadBytes.applyAsLong(placement.group()),
                        Long::sum,
                        TreeMap::new));
        return bytesByNode.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(entry -> new NodeLoad(entry.getKey(), entry.getValue()))
                .orElse(new NodeLoad("unknown", 0));
    }
}
