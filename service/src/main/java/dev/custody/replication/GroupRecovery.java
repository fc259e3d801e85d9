package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Plans an operator's {@code group recover}, which stops a group from waiting for members that will not return. */
public final class GroupRecovery {
    /** Each {@code message} is for the operator, and says what could be lost. */
    public sealed interface Plan {
        /** Store {@code proposal} with a compare-and-set on its version, and plan again if that fails. */
        record Accepted(Placement proposal, boolean risksDataLoss, String message) implements Plan {}

        record Refused(String message) implements Plan {}
    }

    private GroupRecovery() {}

    /**
     * Plans the removal of {@code lostNodes} from the in-sync set.
     *
     * @param lostNodes the nodes that are dead or have lost their disks
     * @param acceptDataLoss allows going on from fewer than two in-sync copies
     */
    public static Plan planRecovery(Placement placement, Set<String> lostNodes, boolean acceptDataLoss) {
        List<NodeId> survivors = placement.inSync().stream()
                .filter(member -> !lostNodes.contains(member.name()))
                .toList();
        if (survivors.size() == placement.inSync().size()) {
            return new Plan.Refused("group %s does not wait for %s: its in-sync members are %s"
                    .formatted(placement.groupName(), new TreeSet<>(lostNodes), Placements.listNames(survivors)));
        }
        if (survivors.size() >= Placements.MIN_COPY_COUNT) {
            return new Plan.Accepted(
                    Placements.replaceInSync(placement, survivors),
                    false,
                    "group %s continues from %s, and loses nothing unless all those disks were rolled back"
                            .formatted(placement.groupName(), Placements.listNames(survivors)));
        }
        return planDataLoss(placement, lostNodes, Placements.listNames(survivors), acceptDataLoss);
    }

    private static Plan planDataLoss(
            Placement placement, Set<String> lostNodes, List<String> survivors, boolean acceptDataLoss) {
        List<String> sources = Placements.listInvolvedNodes(placement).stream()
                .filter(nodeName -> !lostNodes.contains(nodeName))
                .toList();
        if (sources.isEmpty()) {
            return new Plan.Refused("group %s has no replica outside %s: place it on another node first"
                    .formatted(placement.groupName(), new TreeSet<>(lostNodes)));
        }
        String risk = survivors.isEmpty()
                ? "no in-sync copy of group %s remains: every write that %s lack is lost"
                        .formatted(placement.groupName(), sources)
                : "%s holds the only in-sync copy of group %s: if its disk was rolled back, the later writes are lost"
                        .formatted(survivors.getFirst(), placement.groupName());
        if (!acceptDataLoss) {
            return new Plan.Refused(risk + "; to continue, repeat the command with --accept-data-loss");
        }
        // The new term fences a primary that is still running. Without a primary, a comparison accepts any copy.
        List<NodeId> members = Placements.createUnverifiedMembers(sources);
        return new Plan.Accepted(
                Placements.replaceTerm(placement, placement.term() + 1, null, members)
                        .markLossyRecovery(),
                true,
                risk);
    }
}
