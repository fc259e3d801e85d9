package dev.custody.control;

import dev.custody.control.ensemble.MemberSelector;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.imps.CuratorFrameworkState;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ZKConfig;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Creates the ZooKeeper client, and turns its failures into {@link RegionException}. */
final class StoreClient {
    /** How long a dead node stays live, and so how long a dead controller keeps its role. */
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(60);

    /** Holds the list of 500,000 unfinished jobs. A larger response ends the connection, and the default is 1 MiB. */
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    private StoreClient() {}

    static CuratorFramework createCurator(MemberSelector members) {
        return CuratorFrameworkFactory.builder()
                .connectString(members.formatConnectString())
                .zookeeperFactory((connectString, sessionTimeoutMillis, watcher, canBeReadOnly) -> new ZooKeeper(
                        connectString, sessionTimeoutMillis, watcher, canBeReadOnly, members, createClientConfig()))
                .ensembleTracker(false)
                .sessionTimeoutMs((int) SESSION_TIMEOUT.toMillis())
                .connectionTimeoutMs((int) CONNECTION_TIMEOUT.toMillis())
                .retryPolicy(new RetryNTimes(2, 200))
                .defaultData(new byte[0])
                // The controller keeps its role through a ZooKeeper election, for as long as its session lasts.
                .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy())
                .build();
    }

    private static ZKClientConfig createClientConfig() {
        var config = new ZKClientConfig();
        config.setProperty(ZKConfig.JUTE_MAXBUFFER, Integer.toString(MAX_RESPONSE_BYTES));
        return config;
    }

    /** Returns the handle for asynchronous calls, which unlike Curator's are neither retried nor reordered. */
    static @Nullable ZooKeeper findConnectedHandle(CuratorFramework curator) {
        if (curator.getState() != CuratorFrameworkState.STARTED
                || !curator.getZookeeperClient().isConnected()) {
            return null;
        }
        try {
            return callStore(() -> curator.getZookeeperClient().getZooKeeper());
        } catch (RegionException unavailable) {
            return null;
        }
    }

    /** Runs a blocking operation. Curator declares {@code Exception}; its checked ones all mean that it got no answer. */
    static <T> T callStore(Callable<T> operation) {
        try {
            return operation.call();
        } catch (RuntimeException exception) {
            throw exception;
        } catch (Exception exception) {
            if (exception instanceof InterruptedException) {
                Thread.currentThread().interrupt();
            }
            throw createUnavailable(exception);
        }
    }

    /** Like {@link #callStore}, but returns false if the write lost against a concurrent one. */
    static boolean tryWrite(Callable<?> write) {
        return callStore(() -> {
            try {
                var _ = write.call();
                return true;
            } catch (KeeperException.NodeExistsException
                    | KeeperException.BadVersionException
                    | KeeperException.NoNodeException conflict) {
                return false;
            }
        });
    }

    /** Returns whether the ephemeral znode exists and belongs to the current session. */
    static boolean deleteUnlessOwned(CuratorFramework curator, String path) {
        return StoreClient.callStore(() -> {
            Stat stat = curator.checkExists().forPath(path);
            if (stat == null) {
                return false;
            }
            if (stat.getEphemeralOwner()
                    == curator.getZookeeperClient().getZooKeeper().getSessionId()) {
                return true;
            }
            curator.delete().quietly().forPath(path);
            return false;
        });
    }

    static void awaitResult(CompletableFuture<Void> future) {
        try {
            future.get(RESULT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw createUnavailable(exception);
        } catch (ExecutionException | TimeoutException exception) {
            throw createUnavailable(exception);
        }
    }

    static RegionException createUnavailable(@Nullable Throwable cause) {
        return new RegionException(
                RegionException.Kind.UNAVAILABLE,
                "the region's ZooKeeper ensemble does not answer; check that a majority of its members is running",
                cause);
    }
}
