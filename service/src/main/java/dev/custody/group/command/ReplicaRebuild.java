package dev.custody.group.command;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.model.FeatureLevels;
import java.util.List;
import java.util.function.Consumer;

/**
 * An operator's order to replace replicas that differ from the others. One log entry marks all of them as damaged, so none
 * becomes the source of another's copy.
 */
public final class ReplicaRebuild {
    private ReplicaRebuild() {}

    public static void rebuildReplicas(
            PrimaryContext context, GroupRequest.RebuildReplicas request, Consumer<GroupReply> respond) {
        List<String> sourceNodes = context.getLog().listIntactNodes().stream()
                .filter(name -> !request.nodeNames().contains(name))
                .sorted()
                .toList();
        boolean isRepeated = context.getProposed().getRequests().hasRebuilt(request.requestId());
        if (!isRepeated
                && sourceNodes.size() == 1
                && context.getLog().listIntactNodes().size() > 1
                && !context.getLog().hasSpaceForSecondCopy(sourceNodes.getFirst())) {
            respond.accept(new GroupReply.RebuildSources(List.of(), true));
            return;
        }
        if (!sourceNodes.isEmpty() && !request.dryRun() && !isRepeated) {
            context.propose(new GroupCommand.RebuildReplicas(
                    request.nodeNames(), context.hasFeatureLevel(FeatureLevels.SECOND) ? request.requestId() : null));
            context.getLog().recordRebuildRequest(request.nodeNames());
        }
        context.publish(() -> respond.accept(new GroupReply.RebuildSources(sourceNodes, false)));
    }
}
