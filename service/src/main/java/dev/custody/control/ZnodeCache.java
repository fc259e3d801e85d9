package dev.custody.control;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The decoded children of some znodes, by child name, kept current by a watch and a full reload on every connection.
 * CuratorCache is not used because it skips the children of an unchanged parent, so a load that a connection loss
 * interrupts stays incomplete, and because it offers no way to wait for one's own writes.
 */
final class ZnodeCache<T> {
    interface Decoder<T> {
        T decodeValue(byte[] data, int version);
    }

    private final CuratorFramework curator;
    private final String rootPath;
    private final List<String> parentPaths;
    private final Decoder<T> decoder;
    private final Consumer<Throwable> fatalHandler;
    private final Watcher watcher = this::handleEvent;
    private final SortedMap<String, T> values = new ConcurrentSkipListMap<>();
    private final SortedMap<String, Long> modificationZxidByPath = new ConcurrentSkipListMap<>();
    private final List<BiConsumer<String, @Nullable T>> listeners = new ArrayList<>();

    /** The latest load. A failed one is followed by another, because each failure is a loss of the connection. */
    private volatile CompletableFuture<Void> load = CompletableFuture.failedFuture(StoreClient.createUnavailable(null));

    /** That of the latest load. */
    private volatile @Nullable ZnodeReader reader;

    /** {@code parentPaths} are {@code rootPath} or lie below it, and their children's names are all distinct. */
    ZnodeCache(
            CuratorFramework curator,
            String rootPath,
            List<String> parentPaths,
            Decoder<T> decoder,
            Consumer<Throwable> fatalHandler) {
        this.curator = curator;
        this.rootPath = rootPath;
        this.parentPaths = parentPaths;
        this.decoder = decoder;
        this.fatalHandler = fatalHandler;
    }

    List<String> getParentPaths() {
        return parentPaths;
    }

    /** Returns a live, thread-safe view. */
    SortedMap<String, T> getValues() {
        return Collections.unmodifiableSortedMap(values);
    }

    /** Returns the zxid of the cached value's write, or 0 without a value. */
    long getModificationZxid(String path) {
        return modificationZxidByPath.getOrDefault(path, 0L);
    }

    /** Calls {@code listener}, which must not block, with every value and then with each change; null is a deletion. */
    synchronized void addListener(BiConsumer<String, @Nullable T> listener) {
        listeners.add(listener);
        values.forEach(listener);
    }

    /** Reads everything again: ZooKeeper does not report to a persistent watch what it missed while disconnected. */
    void reloadValues() {
        ZooKeeper handle = StoreClient.findConnectedHandle(curator);
        if (handle == null) {
            return;
        }
        CompletableFuture<Void> newLoad = new CompletableFuture<>();
        var newReader = new ZnodeReader(handle, this::applyResult, code -> checkCode(code, newLoad));
        reader = newReader;
        load = newLoad;
        handle.addWatch(
                rootPath, watcher, AddWatchMode.PERSISTENT_RECURSIVE, (code, _, _) -> checkCode(code, newLoad), null);
        for (String parentPath : parentPaths) {
            handle.getChildren(
                    parentPath,
                    false,
                    (code, _, _, names) -> {
                        if (checkCode(code, newLoad)) {
                            loadChildren(newReader, parentPath, new HashSet<>(names));
                        }
                    },
                    null);
        }
        completeAfterPendingReads(handle, newLoad);
    }

    /** Completes once the cache holds all that the server's leader had committed before this call. See {@link QuorumBarrier}. */
    CompletableFuture<Void> synchronizeValues() {
        return load.thenCompose(_ -> {
            ZooKeeper handle = StoreClient.findConnectedHandle(curator);
            if (handle == null) {
                throw StoreClient.createUnavailable(null);
            }
            CompletableFuture<Void> result = new CompletableFuture<>();
            completeAfterPendingReads(handle, result);
            return result;
        });
    }

    /**
     * A session's callbacks run in order. Those before the first marker have queued their reads when it runs, and those
     * reads precede the second.
     */
    private void completeAfterPendingReads(ZooKeeper handle, CompletableFuture<Void> result) {
        handle.sync(
                rootPath,
                (syncCode, _, _) -> {
                    checkCode(syncCode, result);
                    requireNonNull(reader).sendQueuedReads();
                    handle.exists(
                            rootPath,
                            false,
                            (code, _, _, _) -> {
                                checkCode(code, result);
                                result.complete(null);
                            },
                            null);
                },
                null);
    }

    private void loadChildren(ZnodeReader loadReader, String parentPath, Set<String> names) {
        // '0' follows '/', so this range holds exactly the paths below parentPath.
        for (String path : modificationZxidByPath
                .subMap(parentPath + "/", parentPath + "0")
                .keySet()) {
            names.add(ZKPaths.getNodeFromPath(path));
        }
        loadReader.readPaths(names.stream().map(name -> parentPath + "/" + name).toList());
    }

    private void handleEvent(WatchedEvent event) {
        if (event.getPath() != null
                && parentPaths.contains(ZKPaths.getPathAndNode(event.getPath()).getPath())) {
            requireNonNull(reader).queueRead(event.getPath());
        }
    }

    private void applyResult(String path, OpResult.@Nullable GetDataResult result) {
        try {
            if (result == null) {
                removeValue(path);
            } else {
                storeValue(path, result.getData(), result.getStat());
            }
        } catch (RuntimeException failure) {
            fatalHandler.accept(failure);
        }
    }

    private synchronized void storeValue(String path, byte[] data, Stat stat) {
        Long previousZxid = modificationZxidByPath.put(path, stat.getMzxid());
        if (previousZxid == null || previousZxid != stat.getMzxid()) {
            String name = ZKPaths.getNodeFromPath(path);
            T value = decoder.decodeValue(data, stat.getVersion());
            values.put(name, value);
            listeners.forEach(listener -> listener.accept(name, value));
        }
    }

    private synchronized void removeValue(String path) {
        if (modificationZxidByPath.remove(path) != null) {
            String name = ZKPaths.getNodeFromPath(path);
            values.remove(name);
            listeners.forEach(listener -> listener.accept(name, null));
        }
    }

    private static boolean checkCode(int code, CompletableFuture<Void> result) {
        if (code != Code.OK.intValue() && !result.isDone()) {
            result.completeExceptionally(KeeperException.create(Code.get(code)));
        }
        return code == Code.OK.intValue();
    }
}
