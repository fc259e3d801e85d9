package dev.custody.control.ensemble;

import dev.custody.model.Wire;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A region's ZooKeeper members, sorted by name so that every node derives the same server IDs. */
public record Ensemble(@Wire(1) String region, @Wire(2) List<ZooKeeperMember> members) {
    public Ensemble {
        members = members.stream()
                .sorted(Comparator.comparing(ZooKeeperMember::name))
                .toList();
    }

    /** Five members can restart without one of them, and three cannot. */
    public static int getDefaultMemberCount(int nodeCount) {
        return nodeCount >= 5 ? 5 : 3;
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

    public int getQuorumSize() {
        return members.size() / 2 + 1;
    }

    /** Returns how many members share two with every quorum, of which one may have an old disk: 3 of 3, or 4 of 5. */
    int getComparisonSize() {
        return Math.min(members.size(), members.size() - getQuorumSize() + 2);
    }

    ZooKeeperMember getMember(long serverId) {
        return members.get(Math.toIntExact(serverId - 1));
    }

    long getServerId(ZooKeeperMember member) {
        return members.indexOf(member) + 1L;
    }
}
