package dev.custody.lab.bench.probe;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.UnitConverters.Size;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody bench probe}. */
@Command(
        name = "probe",
        description = "Measure the rate at which plain TCP and O_DIRECT copy a file from one machine to its replicas.",
        showDefaultValues = true,
        sortOptions = false)
public final class ProbeCommand implements Callable<Integer> {
    @Option(
            names = "--replicas",
            paramLabel = "HOST:PORT",
            split = ",",
            required = true,
            description = "The addresses on which the replicas listen, without authentication.")
    private List<String> replicas;

    @Option(
            names = "--replica-index",
            paramLabel = "INDEX",
            description = "Run as this replica, from 0. Default: run as the source.")
    private @Nullable Integer replicaIndex;

    @Option(
            names = "--topologies",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "fan_out,chain,scatter",
            description = "One transfer for each element, of ${COMPLETION-CANDIDATES}.")
    private List<Topology> topologies;

    @Option(
            names = "--connections",
            paramLabel = "COUNT",
            defaultValue = "6",
            description = "Parallel connections from the source.")
    private int streamCount;

    @Option(
            names = "--bytes",
            paramLabel = "SIZE",
            defaultValue = "2GB",
            converter = Size.class,
            description = "Size of the file, rounded up to a multiple of 1MiB.")
    private long payloadBytes;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Existing directory for the temporary files. Default: measure the network alone.")
    private @Nullable Path directory;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        var parameters = new ProbeParameters(
                replicas.stream().map(ProbeCommand::parseAddress).toList(), streamCount, directory);
        if (replicaIndex == null) {
            List<ProbeSource.Transfer> transfers = new ProbeSource(
                            parameters, Math.ceilDiv(payloadBytes, DirectFile.CHUNK_BYTES))
                    .timeTransfers(topologies);
            output.printResult(
                    Map.of("transfers", transfers),
                    () -> transfers.stream().map(ProbeCommand::formatTransfer).collect(Collectors.joining("\n")));
        } else if (replicaIndex < 0 || replicaIndex >= replicas.size()) {
            throw new IllegalArgumentException(
                    "--replica-index=%d must be between 0 and %d".formatted(replicaIndex, replicas.size() - 1));
        } else {
            new ProbeReplica(parameters, replicaIndex).serveTransfers(topologies);
        }
        return ExitCode.DONE;
    }

    private static InetSocketAddress parseAddress(String text) {
        URI uri = URI.create("tcp://" + text.strip());
        if (uri.getPort() < 0) {
            throw new IllegalArgumentException("--replicas has the element '%s', expected HOST:PORT".formatted(text));
        }
        var address = new InetSocketAddress(uri.getHost(), uri.getPort());
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("--replicas: cannot resolve host=" + uri.getHost());
        }
        return address;
    }

    private static String formatTransfer(ProbeSource.Transfer transfer) {
        return String.format(
                Locale.ROOT,
                "%-8s %6.2f s %6.0f MB/s",
                transfer.topology(),
                transfer.seconds(),
                transfer.mbPerSecond());
    }
}
