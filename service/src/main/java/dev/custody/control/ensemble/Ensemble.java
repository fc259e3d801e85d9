package dev.custody.control.ensemble;

import static java.util.stream.Collectors.joining;

import dev.custody.model.Addresses;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A region's ZooKeeper members, sorted by name so that every node derives the same server IDs. */
public record Ensemble(String region, List<ZooKeeperMember> members) {
    public Ensemble {
        members = members.stream()
                .sorted(Comparator.comparing(ZooKeeperMember::name))
                .toList();
    }

    public @Nullable ZooKeeperMember findMember(String nodeName) {
        return members.stream()
                .filter(member -> member.name().equals(nodeName))
                .findFirst()
                .orElse(null);
    }

    public List<String> listNames() {
        return members.stream().map(ZooKeeperMember::name).toList();
    }

    /** A member uses only its own server, which is reachable and serving whenever another would be. */
    public String formatConnectString(String nodeName) {
        ZooKeeperMember localMember = findMember(nodeName);
        return (localMember == null ? members : List.of(localMember))
                .stream()
                        .map(member -> Addresses.formatAddress(member.host(), member.clientPort()))
                        .collect(joining(","));
    }

    int getQuorumSize() {
        return members.size() / 2 + 1;
    }

    long getServerId(ZooKeeperMember member) {
        return members.indexOf(member) + 1L;
    }
}
