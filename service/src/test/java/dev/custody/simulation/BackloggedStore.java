package dev.custody.simulation;

import dev.custody.storage.Backlog;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StateBudget;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Delegates to a store, and reports the maximum backlog after {@code setBacklogged(true)}. */
public class BackloggedStore implements ShardStore {
    private final ShardStore delegate;
    private Consumer<CorruptDataException> damageObserver = _ -> {};
    private boolean isBacklogForced;
    private boolean isHung;

    public BackloggedStore(ShardStore delegate) {
        this.delegate = delegate;
    }

    public void setDamageObserver(Consumer<CorruptDataException> observer) {
        damageObserver = observer;
    }

    public void setBacklogged(boolean isBacklogged) {
        isBacklogForced = isBacklogged;
    }

    /** No later sync or probe completes. */
    public void hangDisk() {
        isHung = true;
    }

    @Override
    public void sync(Runnable callback) {
        if (!isHung) {
            delegate.sync(callback);
        }
    }

    @Override
    public void sync(UUID groupId, Runnable callback) {
        if (!isHung) {
            delegate.sync(groupId, callback);
        }
    }

    @Override
    public void probeDisk(Runnable callback) {
        if (!isHung) {
            delegate.probeDisk(callback);
        }
    }

    @Override
    public List<UUID> listGroups() {
        return delegate.listGroups();
    }

    @Override
    public GroupStore openGroup(UUID groupId) {
        return delegate.openGroup(groupId);
    }

    @Override
    public long measureSyncMillis() {
        return delegate.measureSyncMillis();
    }

    @Override
    public void requestSyncSample() {
        delegate.requestSyncSample();
    }

    @Override
    public void pauseBackgroundWork() {
        delegate.pauseBackgroundWork();
    }

    @Override
    public boolean isBackgroundPaused() {
        return delegate.isBackgroundPaused();
    }

    @Override
    public Backlog describeBacklog() {
        return isBacklogForced ? new Backlog(1, false) : delegate.describeBacklog();
    }

    @Override
    public long getReservedBytes() {
        return delegate.getReservedBytes();
    }

    @Override
    public long getAvailableBytes() {
        return delegate.getAvailableBytes();
    }

    @Override
    public long getExtendedBytes() {
        return delegate.getExtendedBytes();
    }

    @Override
    public StateBudget getStateBudget() {
        return delegate.getStateBudget();
    }

    @Override
    public SpaceLedger getSpaceLedger() {
        return delegate.getSpaceLedger();
    }

    @Override
    public void recordBulkTransfer() {
        delegate.recordBulkTransfer();
    }

    @Override
    public boolean hasBulkTransfer() {
        return delegate.hasBulkTransfer();
    }

    @Override
    public void deleteGroup(UUID groupId) {
        delegate.deleteGroup(groupId);
    }

    @Override
    public void setDamageListener(BiConsumer<UUID, CorruptDataException> listener) {
        delegate.setDamageListener(listener.andThen((_, damage) -> damageObserver.accept(damage)));
    }
}
