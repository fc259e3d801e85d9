package dev.custody.group.command;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Refusal;
import dev.custody.group.backup.PointCreation;
import dev.custody.group.primary.ChangeRules;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ServerControl;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.model.Backup;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.GroupSpec;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerSpec;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of a spec change that removes disks: it stops their managed servers, keeps a backup and erases them. */
public record DiskRemoval(PrimaryContext context, ServerControl servers, PointCreation points) {
    List<Integer> listRemovedNumbers(GroupSpec newSpec) {
        Layout layout = context.getProposed().getChain().getLayout();
        return layout == null ? List.of() : layout.listDiskNumbersMissingIn(newSpec);
    }

    /** Returns false if only incomplete disks are removed. Neither region has accepted a write to those. */
    boolean removesWrittenDisk(GroupSpec newSpec) {
        return !context.getProposed().listIncompleteDisks().containsAll(listRemovedNumbers(newSpec));
    }

    /** Checks the change of an active group's disks, apart from the peer's answer. */
    @Nullable
    Refusal checkChange(GroupRequest.ApplySpec request) {
        Layout layout = getLayout();
        Layout newLayout = layout.withSpec(request.spec());
        Map<String, Long> newSizes =
                request.spec().listDisks().stream().collect(Collectors.toMap(DiskSpec::name, DiskSpec::sizeBytes));
        for (DiskSpec disk : layout.spec().listDisks()) {
            Long newSize = newSizes.get(disk.name());
            if (newSize == null && !request.removesDisks()) {
                return refuseChange(
                        "the file lacks disk %s of group {group}. Next: list it, or repeat the command with --remove-disks"
                                .formatted(disk.name()));
            }
            if (newSize != null && newSize < disk.sizeBytes()) {
                return refuseChange(
                        "disk %s of group {group} cannot be shrunk. Next: list it with a size of at least %d bytes"
                                .formatted(disk.name(), disk.sizeBytes()));
            }
        }
        if (newLayout.diskNames().size() > Blocks.MAX_DISK_COUNT) {
            return context.getRules()
                    .refuse(
                            RefusalReason.LIMIT_EXCEEDED,
                            "{group} would have had %d disk names, and the limit is %d. Next: use the name of a removed disk, or another group"
                                    .formatted(newLayout.diskNames().size(), Blocks.MAX_DISK_COUNT));
        }
        for (int diskNumber : newLayout.listDiskNumbersMissingIn(layout.spec())) {
            if (!request.force() && mayHaveFormerClient(diskNumber)) {
                return context.getRules()
                        .refuse(
                                RefusalReason.CLIENTS_ATTACHED,
                                "a client of the removed disk %s of {group} could reconnect and write stale data. Next: choose another name, or stop such clients and repeat the command with --force"
                                        .formatted(layout.diskNames().get(diskNumber)));
            }
        }
        if (!removesWrittenDisk(request.spec())) {
            return null;
        }
        var rules = new ChangeRules(context);
        return Refusal.findFirst(
                rules::checkNotFlagged,
                () -> rules.checkRecoveryPoint(context.getProposedEpoch(), Backup.Cause.REMOVE_DISKS),
                new StateLimits(context)::checkNewSnapshot);
    }

    /** The peer reports only its clients' hosts, so any of them may have used a disk that was removed there. */
    private boolean mayHaveFormerClient(int diskNumber) {
        GroupState state = context.getProposed();
        List<String> diskNames = getLayout().diskNames();
        return state.getRemovedDisks().mayHaveFormerClient(diskNumber)
                || (diskNumber < diskNames.size()
                        && (state.getUnguardedWriters().hasWriterOf(diskNames.get(diskNumber))
                                || !state.getExternalClients()
                                        .getPeerHosts()
                                        .all()
                                        .isEmpty()));
    }

    /** Lists the managed servers that lose a disk, and can still flush to it. An instance on a node that is down is only fenced. */
    List<String> listServersToStop(GroupSpec newSpec) {
        Map<String, Map<String, UUID>> instanceIds =
                context.getProposed().getOwners().copyInstanceIds();
        Set<String> runningNames = servers.describeHosts().hosts().stream()
                .filter(RegionHosts.Host::live)
                .flatMap(host -> instanceIds.getOrDefault(host.name(), Map.of()).keySet().stream())
                .collect(Collectors.toSet());
        return listAffectedServers(newSpec).stream()
                .filter(runningNames::contains)
                .toList();
    }

    void stopServers(GroupRequest.ApplySpec request) {
        servers.suspendServers(listAffectedServers(request.spec()), request.requestId());
    }

    void resumeServers() {
        servers.resumeServers();
    }

    /** Lists the servers that lose a disk and were killed. A repeated request need not have the ID of the one that stopped them. */
    List<String> listKilledServers(GroupRequest.ApplySpec request) {
        Set<String> killedNames =
                new HashSet<>(context.getProposed().getOwners().listKilledServers());
        if (!request.requestId().isEmpty()) {
            killedNames.addAll(context.getProposed().getServerStops().listKilledServers(request.requestId()));
        }
        return listAffectedServers(request.spec()).stream()
                .filter(killedNames::contains)
                .toList();
    }

    /** Lists the servers that lose a disk, and whose instances are not known to have exited, as on a node that is down. */
    List<String> listUnstoppedServers(GroupSpec newSpec) {
        Collection<Map<String, UUID>> instanceIds =
                context.getProposed().getOwners().copyInstanceIds().values();
        return listAffectedServers(newSpec).stream()
                .filter(name -> instanceIds.stream().anyMatch(idsByServer -> idsByServer.containsKey(name)))
                .toList();
    }

    String createBackup(GroupRequest.ApplySpec request) {
        return points.createRemovalPoint(request.requestId(), request.operator());
    }

    BlockBatch createErasure(List<Integer> diskNumbers) {
        long[] endAddresses = getLayout().listEndAddresses();
        return BlockBatch.create(
                diskNumbers.stream()
                        .map(number -> new Extent(Blocks.toAddress(number, 0), endAddresses[number], true))
                        .toList(),
                new byte[0]);
    }

    private List<String> listAffectedServers(GroupSpec newSpec) {
        Set<String> keptNames = newSpec.listDisks().stream().map(DiskSpec::name).collect(Collectors.toSet());
        return getLayout().spec().servers().stream()
                .filter(server -> !keptNames.containsAll(server.listDiskNames()))
                .map(ServerSpec::name)
                .toList();
    }

    private Layout getLayout() {
        return requireNonNull(context.getProposed().getChain().getLayout(), "an active group has a spec");
    }

    private Refusal refuseChange(String template) {
        return context.getRules().refuse(RefusalReason.INVALID_SPEC_CHANGE, template);
    }
}
