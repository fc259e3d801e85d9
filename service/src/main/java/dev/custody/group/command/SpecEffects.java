package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.FeatureLevels;
import dev.custody.model.GroupSpec;
import dev.custody.model.PointSchedule;
import dev.custody.model.ScheduleChange;
import dev.custody.model.ServerSpec;
import dev.custody.model.SpecEffect;
import dev.custody.model.Units;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Predicts what a change of an active group's spec does to its disks, its running servers and its recovery points. */
record SpecEffects(PrimaryContext context, ServerControl servers) {
    List<SpecEffect> listEffects(GroupSpec newSpec) {
        GroupState state = context.getProposed();
        Layout layout = requireNonNull(state.getChain().getLayout(), "an active group has a spec");
        List<SpecEffect> effects = new ArrayList<>();
        for (int diskNumber : layout.listDiskNumbersMissingIn(newSpec)) {
            effects.add(new SpecEffect(
                    SpecEffect.Kind.REMOVE_DISK,
                    layout.diskNames().get(diskNumber),
                    layout.listIncompleteDisks().contains(diskNumber)
                            ? "its copy is cancelled"
                            : "a backup keeps it for %d hours".formatted(Backup.DELETED_GROUP_RETENTION.toHours())));
        }
        Set<String> runningNames = new HashSet<>();
        state.getOwners().copyInstanceIds().values().forEach(idsByServer -> runningNames.addAll(idsByServer.keySet()));
        layout.spec().servers().stream()
                .filter(server -> server.driver() != null && runningNames.contains(server.name()))
                .flatMap(server -> Stream.ofNullable(findServerEffect(server, newSpec.findServer(server.name()))))
                .forEach(effects::add);
        if (context.getRegions().featureLevel() >= FeatureLevels.SECOND) {
            effects.addAll(listKeepEffects(
                    new ScheduleChange(layout.spec().recoveryPoints(), newSpec.recoveryPoints(), true)));
        }
        return effects;
    }

    private static List<SpecEffect> listKeepEffects(ScheduleChange change) {
        return change.before().stream()
                .map(PointSchedule::keepMillis)
                .distinct()
                .filter(keepMillis -> change.reduceKeepMillis(keepMillis) < keepMillis)
                .map(keepMillis -> new SpecEffect(
                        SpecEffect.Kind.SHORTEN_KEEP,
                        Units.formatExactDuration(keepMillis),
                        "after %d hours, the existing recovery points with that keep are retained for only %s"
                                .formatted(
                                        PointSchedule.REMOVAL_DELAY.toHours(),
                                        Units.formatExactDuration(change.reduceKeepMillis(keepMillis)))))
                .toList();
    }

    private @Nullable SpecEffect findServerEffect(ServerSpec server, @Nullable ServerSpec changed) {
        if (changed == null || changed.driver() == null) {
            return new SpecEffect(
                    SpecEffect.Kind.STOP_SERVER,
                    server.name(),
                    changed == null ? "it is removed" : "it no longer has a driver");
        }
        String host = servers.getHost(server, context.getProposed());
        // Any change of hosts ends the effect of an earlier migration.
        String newHost = changed.hosts().equals(server.hosts())
                ? host
                : requireNonNull(servers.describeHosts().findHostName(changed));
        if (!newHost.equals(host)) {
            return new SpecEffect(
                    SpecEffect.Kind.RESTART_SERVER, server.name(), "it moves from %s to %s".formatted(host, newHost));
        }
        List<String> lostNames = new ArrayList<>(server.listDiskNames());
        lostNames.removeAll(Set.copyOf(changed.listDiskNames()));
        return lostNames.isEmpty()
                ? null
                : new SpecEffect(
                        SpecEffect.Kind.RESTART_SERVER, server.name(), "it loses disk " + String.join(", ", lostNames));
    }
}
