package dev.custody.lab.operations;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.security.SslContexts;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;

/** Reads the probes and metrics of a local cluster with TLS, as a monitoring system would. */
public final class NodeProbes implements AutoCloseable {
    private final LocalCluster cluster;
    private final HttpClient client;

    public NodeProbes(LocalCluster cluster) {
        this.cluster = cluster;
        client = HttpClient.newBuilder()
                .sslContext(SslContexts.createForHttpsClient(
                        cluster.getLayout().getCredentials().getAuthoritiesFile()))
                .build();
    }

    HttpResponse<String> sendRequest(LocalNode node, String path) throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(node.apiUrl().resolve(path))
                        .header("Authorization", "Bearer " + cluster.readToken())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    void waitUntilRestartIsSafe(LocalNode node) {
        awaitCondition(node.name() + " is ready for a restart")
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(
                        () -> assertThat(sendRequest(node, "/v1/ready/restart").body())
                                .contains("\"ready\":true"));
    }

    /** Returns the lines of the node's own metrics, with their comments, but without the JVM's. */
    List<String> scrapeMetrics(LocalNode node) throws IOException, InterruptedException {
        return sendRequest(node, "/metrics")
                .body()
                .lines()
                .filter(line -> line.contains("custody_"))
                .toList();
    }

    /** Adds up the region's series with this name whose line contains {@code label}. */
    public double sumMetric(String region, String name, String label) throws IOException, InterruptedException {
        double sum = 0;
        for (LocalNode node : cluster.listNodes(region)) {
            sum += scrapeMetrics(node).stream()
                    .filter(line -> line.startsWith(name + "{") && line.contains(label))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
        return sum;
    }

    @Override
    public void close() {
        client.close();
    }
}
