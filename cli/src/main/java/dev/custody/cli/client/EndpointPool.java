package dev.custody.cli.client;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.RegionView;
import dev.custody.cli.client.NodeEndpoint.Health;
import dev.custody.config.ProductVersion;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of one region. Requests stay with one node while it works, and move to another when it is down, frozen or
 * cut off. Every API request is safe to resend. Thread-safe.
 */
final class EndpointPool {
    /** The responses of earlier releases lack fields that this command reads. */
    private static final Version MIN_NODE_VERSION = Version.parse("0.4.0");

    /** A request to the given node. */
    interface Exchange<T> {
        T runExchange(NodeEndpoint endpoint) throws IOException;
    }

    private record Probe(NodeEndpoint endpoint, Health health) {}

    /** When this many responsive nodes have failed one request, the cause is not the choice of node. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final Duration PROBE_STAGGER = Duration.ofMillis(200);
    private static final Duration LIVENESS_INTERVAL = Duration.ofSeconds(1);

    /** Lets a command that has timed out read the state that it prints. Selecting groups can take 10 s. */
    private static final Duration TIMEOUT_GRACE = Duration.ofSeconds(15);

    private final String regionName;
    private final List<NodeEndpoint> endpoints;
    private final PairingCheck pairingCheck;
    private final Deadline commandDeadline;
    private volatile @Nullable NodeEndpoint currentEndpoint;
    private volatile boolean acceptsEarlierReleases;

    EndpointPool(String regionName, List<NodeEndpoint> endpoints, PairingCheck pairingCheck, Deadline commandDeadline) {
        this.commandDeadline = commandDeadline;
        this.pairingCheck = pairingCheck;
        this.regionName = regionName;
        this.endpoints = endpoints;
    }

    /** Throws an {@link ApiException} with the code {@code UNAVAILABLE} if no node completes {@code exchange}. */
    <T> T runOnAnyNode(Exchange<T> exchange) {
        List<NodeEndpoint> candidates = new ArrayList<>(endpoints);
        String lastFailure = "no node responds at " + endpoints.getFirst()
                + (endpoints.size() > 1 ? " or the other %d endpoints".formatted(endpoints.size() - 1) : "");
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            NodeEndpoint knownEndpoint = attemptIndex == 0 ? currentEndpoint : null;
            NodeEndpoint endpoint = knownEndpoint != null ? knownEndpoint : selectEndpoint(candidates);
            if (endpoint == null) {
                break;
            }
            try {
                if (knownEndpoint == null) {
                    checkIdentity(endpoint);
                    currentEndpoint = endpoint;
                }
                return runWhileAlive(endpoint, exchange);
            } catch (IOException exception) {
                lastFailure = endpoint + ": " + exception.getMessage();
            } catch (ApiException exception) {
                if (!exception.isTransient()) {
                    throw exception;
                }
                lastFailure = endpoint + ": " + exception.getMessage();
            }
            deselectEndpoint();
            candidates.remove(endpoint);
        }
        throw createUnavailable(lastFailure);
    }

    /** Like {@link #runOnAnyNode}, but tries every node, ready or not, and does not check its region. */
    <T> T runOnNodesInTurn(Exchange<T> exchange) {
        String lastFailure = "";
        for (NodeEndpoint endpoint : endpoints) {
            try {
                return runWhileAlive(endpoint, exchange);
            } catch (IOException | ApiException exception) {
                if (exception instanceof ApiException failure && !failure.isUnavailable()) {
                    throw failure;
                }
                lastFailure = endpoint + ": " + exception.getMessage();
            }
        }
        throw createUnavailable(lastFailure);
    }

    private ApiException createUnavailable(String lastFailure) {
        String cause = endpoints.stream()
                .map(NodeEndpoint::findCertificateProblem)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(lastFailure);
        return new ApiException(
                ApiError.Code.UNAVAILABLE, "region %s did not answer (%s)".formatted(regionName, cause));
    }

    /** Returns whether the process of any node responds, ready or not. */
    boolean hasLiveNode() {
        return selectEndpoint(endpoints) != null;
    }

    /** Returns null unless the latest answer came from a node without a ZooKeeper quorum. */
    @Nullable
    String findStaleCacheWarning() {
        NodeEndpoint endpoint = currentEndpoint;
        String ageSeconds = endpoint == null ? null : endpoint.findCacheAgeSeconds();
        return ageSeconds == null
                ? null
                : "region %s answered without a ZooKeeper quorum, from a list of nodes and groups that is %ss old"
                        .formatted(regionName, ageSeconds);
    }

    boolean hasAnsweredRepeat() {
        return endpoints.stream().anyMatch(NodeEndpoint::hasAnsweredRepeat);
    }

    void acceptEarlierReleases() {
        acceptsEarlierReleases = true;
    }

    /** Makes the next request probe the nodes again. */
    void deselectEndpoint() {
        currentEndpoint = null;
    }

    /**
     * Returns the first node to report that it is ready or, failing that, one that responds at all. Probes overlap, so a
     * frozen node costs {@link #PROBE_STAGGER} and not a timeout.
     */
    private static @Nullable NodeEndpoint selectEndpoint(List<NodeEndpoint> candidates) {
        CompletionService<Probe> probes = new ExecutorCompletionService<>(BackgroundTasks.EXECUTOR);
        NodeEndpoint notReadyEndpoint = null;
        int startedCount = 0;
        int finishedCount = 0;
        while (finishedCount < candidates.size()) {
            if (startedCount < candidates.size()) {
                NodeEndpoint endpoint = candidates.get(startedCount++);
                probes.submit(() -> new Probe(endpoint, endpoint.probeHealth()));
            }
            Probe probe = pollProbe(probes);
            if (probe == null) {
                continue;
            }
            finishedCount++;
            if (probe.health() == Health.READY) {
                return probe.endpoint();
            } else if (probe.health() == Health.NOT_READY) {
                notReadyEndpoint = probe.endpoint();
            }
        }
        return notReadyEndpoint;
    }

    private static @Nullable Probe pollProbe(CompletionService<Probe> probes) {
        try {
            Future<Probe> probe = probes.poll(PROBE_STAGGER.toMillis(), TimeUnit.MILLISECONDS);
            return probe == null ? null : BackgroundTasks.awaitResult(probe);
        } catch (InterruptedException exception) {
            throw IncompleteException.createForInterrupt();
        }
    }

    /** An endpoint listed under the wrong region would make a resync stand down the side that should survive. */
    private void checkIdentity(NodeEndpoint endpoint) throws IOException {
        RegionView view = runWhileAlive(endpoint, NodeEndpoint::readRegion);
        if (!regionName.equals(view.name())) {
            throw new IllegalArgumentException(
                    "the client configuration lists %s under region %s, but that node belongs to region %s"
                            .formatted(endpoint, regionName, view.name()));
        }
        if (!acceptsEarlierReleases
                && (view.version() == null || Version.parse(view.version()).compareTo(MIN_NODE_VERSION) < 0)) {
            throw ApiException.createIncompatible(
                    "region %s runs a release before %s at %s, and this command is from %s; use the command of the region's release until its nodes are upgraded"
                            .formatted(regionName, MIN_NODE_VERSION, endpoint, ProductVersion.readVersion()));
        }
        pairingCheck.checkNode(endpoint, view);
    }

    /** A slow response is awaited while the node answers probes and the command has time, so no timeout has to suit every request. */
    private <T> T runWhileAlive(NodeEndpoint endpoint, Exchange<T> exchange) throws IOException {
        Future<T> response = BackgroundTasks.EXECUTOR.submit(() -> exchange.runExchange(endpoint));
        while (true) {
            try {
                return response.get(LIVENESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException exception) {
                if (commandDeadline.hasExpiredFor(TIMEOUT_GRACE)) {
                    throw new IncompleteException("timeout: %s has not answered the last request".formatted(endpoint));
                }
                if (endpoint.probeHealth() == Health.DOWN && !response.isDone()) {
                    throw new IOException("the node stopped responding", exception);
                }
            } catch (InterruptedException exception) {
                throw IncompleteException.createForInterrupt();
            } catch (ExecutionException exception) {
                if (exception.getCause() instanceof IOException failure) {
                    throw failure;
                } else if (exception.getCause() instanceof ApiException failure
                        && failure.getCode() == ApiError.Code.UNAUTHORIZED
                        && !endpoint.usesSingleSignOn()) {
                    throw new ApiException(
                            failure.getCode(),
                            "%s rejected the token of region %s; check the client configuration"
                                    .formatted(endpoint, regionName));
                }
                return BackgroundTasks.awaitResult(response);
            }
        }
    }
}
