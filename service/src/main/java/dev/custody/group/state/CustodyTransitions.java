package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.Demotion;
import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Layout;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.LayerEditor;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.model.PointLineage;
import dev.custody.runtime.Failpoint;
import dev.custody.storage.Layers;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies one entry that changes custody and the snapshots together. Each method returns the custody after it. */
record CustodyTransitions(
        long logIndex,
        RegionCustody custody,
        SnapshotChain chain,
        RequestTable requests,
        BackupTable backups,
        PeerBranch branch,
        LayerEditor editor) {
    /**
     * {@code backup} is what the takeover recovers from if there is no snapshot. {@code mayKeepFork} is false for the entries of
     * releases before 0.3.0.
     */
    RegionCustody applyTakeover(
            RequestTable.Entry request, UUID takeoverId, @Nullable StoredBackup backup, boolean mayKeepFork) {
        requests.putEntry(request);
        if (backup != null
                && mayKeepFork
                && backup.forkLayerId() == chain.getOldest().layerId()) {
            // Both regions created the group, and the peer retains the initial snapshot too.
            chain.replaceHead(
                    logIndex, backup.layerId(), backup.layout(), backup.label().sealTimeMillis(), editor);
            chain.setLineage(backup.label().lineage());
        } else if (backup != null) {
            // Epoch 0 and a new ID say that the peer has never held this snapshot.
            PointLineage lineage =
                    backups.getClock().hasSecondLevel() ? backup.label().lineage() : null;
            var snapshot =
                    new Snapshot(takeoverId, null, 0, backup.label().sealTimeMillis(), backup.layout(), lineage, null);
            chain.resetTo(new Retained(snapshot, backup.layerId(), SnapshotChain.NEVER));
            chain.openHead(logIndex, editor);
        } else if (!custody.current().isActive()) {
            chain.openHead(logIndex, editor);
        }
        Failpoint.DURING_TAKEOVER.notifyHandler(request.requestId());
        return custody.takeOver(
                request.result().epoch(),
                takeoverId,
                request.requestId(),
                chain.getNewest().snapshot().id());
    }

    RegionCustody applyChunk(GroupCommand.StageChunk chunk, ResyncState resync) {
        if (custody.atFork()) {
            resync.recordChunk(chain.getStagedAddress(chunk.delta()) == 0, chunk.dataBytes());
        }
        if (chunk.sourceBackupId() == null) {
            chain.stageChunk(logIndex, chunk.delta(), chunk.endAddress(), chunk.completed(), editor);
        } else {
            editor.createLayer(
                    logIndex,
                    requireNonNull(backups.findBackup(chunk.sourceBackupId())).layerId());
            chain.resetTo(new Retained(requireNonNull(chunk.completed()), logIndex, SnapshotChain.NEVER));
        }
        if (chunk.completed() != null) {
            branch.forgetLatestDelta();
            new RecoveryPoints(backups, chain).addMirroredPoint(chunk.completed());
        }
        return chunk.completed() == null
                ? custody
                : custody.follow(chunk.delta().epoch(), false);
    }

    RegionCustody applyPeerRecord(PeerRecord peer, boolean lacksPoint) {
        RegionCustody observed = custody.observePeer(peer, chain.listSnapshotIds());
        chain.discardForgottenStaging(peer.snapshotIds());
        if (peer.custody().isStandby()) {
            chain.acknowledge(peer.snapshotIds().getLast());
            if (!lacksPoint) {
                new RecoveryPoints(backups, chain).confirmMirroredPoint(peer);
            }
        } else if (!custody.current().isStandby() && observed.current().isStandby()) {
            chain.resetTo(chain.getNewest());
        } else if (peer.branchSnapshotId() != null && custody.demotion() == null) {
            chain.acknowledgeBranch(peer.branchSnapshotId(), peer.snapshotIds());
        }
        return endResyncAtFinalSnapshot(observed);
    }

    /** A survivor that has released sends no further delta if the adopted branch already holds its final snapshot. */
    private RegionCustody endResyncAtFinalSnapshot(RegionCustody standby) {
        return standby.atFork()
                        && standby.getPeerEpoch() >= standby.current().epoch()
                        && standby.holdsFinalSnapshot(
                                chain.getNewest().snapshot().id())
                ? standby.follow(standby.getPeerEpoch(), false)
                : standby;
    }

    RegionCustody applyCreation(Layout layout, long epoch, UUID takeoverId, long timeMillis) {
        chain.replaceHead(
                logIndex, chain.getNewest().layerId(), layout.withLastDeletion(findLastDeletion()), timeMillis, editor);
        chain.setLineage(null);
        return custody.create(epoch, takeoverId);
    }

    RegionCustody applyRelease(RequestTable.Entry request, UUID finalSnapshotId) {
        requests.putEntry(request);
        chain.freezeHead(finalSnapshotId, custody.current().epoch(), request.timeMillis());
        return custody.release(request.requestId(), request.action() == JobAction.FAILOVER ? request.operator() : null);
    }

    RegionCustody applyDeletion(GroupCommand.DeleteGroup deletion) {
        Layout layout = requireNonNull(chain.getLayout(), "an active group has a spec");
        GroupSpec spec = layout.spec();
        boolean purgesPoints = deletion.request().result().backupId() == null
                && backups.listBackups().stream().anyMatch(StoredBackup::isScheduled);
        if (deletion.request().result().backupId() != null) {
            backups.addBackup(StoredBackup.captureDeletedHead(chain, custody, deletion));
        }
        chain.replaceHead(
                logIndex,
                chain.getNewest().layerId(),
                layout.withoutDisks(describeDeletion(layout, purgesPoints)),
                deletion.request().timeMillis(),
                editor);
        editor.writeBlocks(logIndex);
        RegionCustody released = applyRelease(deletion.request(), deletion.finalSnapshotId());
        if (Names.isDrillName(spec.name())) {
            // No peer ever acknowledges a drill's snapshot.
            chain.resetTo(chain.getNewest());
        }
        return released;
    }

    /** Leaves custody unchanged. */
    void applyBeginClone(GroupCommand.BeginClone begin) {
        requests.putEntry(begin.request());
        if (Names.isDrillName(begin.order().groupName())
                && backups.findBackup(begin.order().backupId()) == null) {
            var order = new StoredBackup.Order(
                    begin.order().backupId(), Backup.Cause.DRILL, begin.request(), begin.region(), null, false);
            backups.addBackup(StoredBackup.captureHead(chain, custody, chain.getNewest(), order));
        }
        backups.addClone(begin.order());
    }

    /** Leaves custody unchanged. */
    void applyRecoveryPoint(GroupCommand.CreateRecoveryPoint point) {
        if (point.request() != null) {
            requests.putEntry(point.request());
        }
        long epoch = custody.current().epoch();
        new RecoveryPoints(backups, chain).extendLineage(epoch, logIndex, point);
        backups.addBackup(StoredBackup.captureRecoveryPoint(chain, epoch, point));
        if (point.localOnly() && point.resumedTerm() != null) {
            backups.markLocalPoint(point.backupId());
        }
        if (point.snapshotId() == null) {
            chain.extendHead(logIndex, editor);
        } else {
            chain.freezeHead(point.snapshotId(), epoch, point.timeMillis());
            chain.openHead(logIndex, editor);
        }
    }

    RegionCustody applyRestore(GroupCommand.RestoreInPlace restore) {
        RequestTable.Entry request = restore.request();
        StoredBackup backup = requireNonNull(backups.findBackupOrFork(restore.backupId()));
        requests.putEntry(request);
        backups.addBackup(StoredBackup.captureReplacedHead(chain, custody, restore, backup.layerId()));
        Layout layout = Boolean.TRUE.equals(restore.keepsPolicy())
                ? requireNonNull(chain.getLayout()).withServersOf(backup.layout())
                : backup.layout();
        if (restore.servers() != null) {
            layout = layout.withSpec(layout.spec().withRestoredServers(restore.servers()));
        }
        chain.replaceHead(
                logIndex, backup.layerId(), layout.withLastDeletion(findLastDeletion()), request.timeMillis(), editor);
        chain.setLineage(backup.label().lineage());
        return custody.restart(request.result().epoch(), restore.takeoverId(), request.requestId());
    }

    RegionCustody applyBeginStandDown(GroupCommand.BeginStandDown begin, ResyncState resync) {
        requests.putEntry(begin.request());
        resync.beginResync(begin.demotion(), custody.atFork(), begin.expectedBytes());
        branch.setAwaitsAdoption(begin.adoptsBranch());
        return custody.beginDemotion(begin.demotion());
    }

    RegionCustody applySeal(GroupCommand.Seal seal, ResyncState resync, BackupCopies copies) {
        Demotion demotion = requireNonNull(custody.demotion(), "seal without a point of no return");
        Retained fork = requireNonNull(chain.findBase(demotion.forkSnapshotId()), "fork snapshot is not retained");
        requests.putEntry(seal.request());
        var order = new StoredBackup.Order(
                demotion.backupId(),
                Backup.Cause.STAND_DOWN,
                seal.request(),
                seal.region(),
                null,
                seal.tracksDeletion());
        backups.addBackup(StoredBackup.captureHead(chain, custody, fork, order)
                .withFork(seal.keepsFork() ? fork.snapshot().describeAsFork() : null));
        List<Retained> snapshots = chain.listSnapshots();
        var history = new BackupCopies.SealedHistory(
                List.copyOf(snapshots.subList(Math.max(0, snapshots.indexOf(fork)), snapshots.size())),
                demotion.reseed());
        if (fork.layerId() == Layers.EMPTY) {
            chain.eraseAll(logIndex, editor);
        } else if (branch.awaitsAdoption()) {
            resync.recordAdoption(branch);
            branch.moveTo(chain);
        } else {
            chain.resetTo(fork);
        }
        if (seal.copyId() != null) {
            Retained base = Objects.requireNonNullElse(history.findBranchBase(custody.peer()), fork);
            copies.queueAutomaticCopy(demotion.backupId(), seal.copyId(), base, history);
        }
        return endResyncAtFinalSnapshot(custody.follow(demotion.peerEpoch(), true));
    }

    /** A release before 0.3.0 recorded no deletion in a deleted group's layout. */
    private Layout.@Nullable Deletion findLastDeletion() {
        Layout layout = chain.getLayout();
        if (layout == null) {
            return null;
        }
        return layout.lastDeletion() == null && layout.spec().describesDeletedGroup()
                ? describeDeletion(layout, false)
                : layout.lastDeletion();
    }

    private Layout.Deletion describeDeletion(Layout layout, boolean purgesPoints) {
        return new Layout.Deletion(
                layout.getDeletionEpoch(),
                custody.findHighestEpoch(),
                layout.spec().labels(),
                purgesPoints,
                backups.getClock().hasSecondLevel() ? new Layout.Schedules(layout.listLatestSchedules()) : null);
    }
}
