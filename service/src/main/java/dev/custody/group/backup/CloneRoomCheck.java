package dev.custody.group.backup;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.CrossGroupClient;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.GroupSpec;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.storage.StateBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Predicts whether the state budget admits a group that has no placement, and so no primary to ask. For each node that the
 * group would get, another group of the same shard reports the usage.
 */
final class CloneRoomCheck {
    /** A usage that is unknown after this time counts as low, so that no other group can hold up a restore. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final PrimaryContext context;
    private final CrossGroupClient crossGroupClient;
    private final GroupSpec spec;
    private final Consumer<@Nullable Refusal> callback;
    private final Set<String> pendingNodeNames = new HashSet<>();
    private final List<StateBudget.Usage> usages = new ArrayList<>();
    private boolean isFinished;

    CloneRoomCheck(
            PrimaryContext context,
            CrossGroupClient crossGroupClient,
            GroupSpec spec,
            Consumer<@Nullable Refusal> callback) {
        this.context = context;
        this.crossGroupClient = crossGroupClient;
        this.spec = spec;
        this.callback = callback;
    }

    void startCheck(Catalog catalog) {
        context.getLoop().schedule(TIMEOUT, this::finishCheck);
        catalog.predictPlacement(spec.name(), prediction -> {
            if (isFinished || context.isStopped()) {
                return;
            }
            for (String nodeName : prediction.replicas()) {
                prediction.shardPlacements().stream()
                        .filter(placement -> placement.inSync().stream()
                                .anyMatch(member -> member.name().equals(nodeName)))
                        .findFirst()
                        .ifPresent(placement -> queryUsage(nodeName, placement));
            }
            finishIfAnswered();
        });
    }

    private void queryUsage(String nodeName, Placement placement) {
        pendingNodeNames.add(nodeName);
        crossGroupClient.callGroup(
                placement.groupName(),
                new GroupRequest.GetStateUsage(nodeName),
                TIMEOUT,
                reply -> {
                    if (reply.usage() != null) {
                        usages.add(reply.usage());
                    }
                    pendingNodeNames.remove(nodeName);
                    finishIfAnswered();
                },
                this::finishCheck);
    }

    private void finishIfAnswered() {
        if (pendingNodeNames.isEmpty()) {
            finishCheck();
        }
    }

    private void finishCheck() {
        if (!isFinished && !context.isStopped()) {
            isFinished = true;
            callback.accept(new StateLimits(context).checkNewGroup(spec, usages));
        }
    }
}
