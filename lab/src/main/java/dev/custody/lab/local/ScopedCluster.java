package dev.custody.lab.local;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A new {@link LocalCluster} whose processes end when this object is closed or the JVM exits, as on Ctrl-C. Its ports stay
 * reserved until then, also while its processes are stopped.
 */
public final class ScopedCluster implements Closeable {
    /** Creates and starts a cluster in a directory. A failure must leave no process running. */
    @FunctionalInterface
    public interface ClusterFactory {
        LocalCluster createCluster(Path directory, PortBlock ports) throws IOException;
    }

    private final Path directory;
    private final PortBlock ports;
    private final Thread shutdownHook = new Thread(this::closeOnExit, "cluster-shutdown");
    private final boolean keepFiles;
    private boolean keepLogs;
    private @Nullable LocalCluster cluster;

    private ScopedCluster(Path directory, boolean keepFiles) throws IOException {
        this.ports = PortBlock.reserveBlock();
        this.directory = directory;
        this.keepFiles = keepFiles;
    }

    /** Starts a cluster in {@code directory}, whose files stay, or if it is null in a temporary one that is deleted. */
    public static ScopedCluster start(@Nullable Path directory, ClusterOptions options) throws IOException {
        return start(directory, (clusterDirectory, ports) -> LocalCluster.create(clusterDirectory, options, ports));
    }

    public static ScopedCluster start(@Nullable Path directory, ClusterFactory factory) throws IOException {
        if (directory != null && LocalCluster.isClusterDirectory(directory)) {
            throw new IllegalArgumentException(directory + " already holds a cluster; choose an empty directory");
        }
        var scope = new ScopedCluster(
                directory == null ? Files.createTempDirectory("custody-") : directory, directory != null);
        Runtime.getRuntime().addShutdownHook(scope.shutdownHook);
        try {
            scope.createCluster(factory);
        } catch (IOException | RuntimeException failure) {
            scope.close();
            throw failure;
        }
        return scope;
    }

    public synchronized LocalCluster getCluster() {
        if (cluster == null) {
            throw new IllegalStateException("the cluster in directory=" + directory + " has been closed");
        }
        return cluster;
    }

    /** Makes {@link #close} delete only the nodes' data, so that the logs explain a failure. Returns their directory. */
    public synchronized Path keepLogs() {
        keepLogs = true;
        return new ClusterLayout(directory).getLogDirectory();
    }

    @Override
    public void close() throws IOException {
        stopCluster();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is already exiting, and the hook finds nothing left to do.
        }
    }

    /** Holds the monitor, so that a shutdown during the start waits for it and then stops every process. */
    private synchronized void createCluster(ClusterFactory factory) throws IOException {
        cluster = factory.createCluster(directory, ports);
    }

    private synchronized void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.stopAllProcesses();
            cluster = null;
        }
        ports.close();
        if (!keepFiles) {
            deleteRecursively(keepLogs ? new ClusterLayout(directory).getDataRootDirectory() : directory);
        }
    }

    private void closeOnExit() {
        try {
            stopCluster();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static void deleteRecursively(Path root) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
