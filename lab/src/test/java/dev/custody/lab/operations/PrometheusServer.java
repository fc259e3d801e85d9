package dev.custody.lab.operations;

import dev.custody.api.model.Json;
import dev.custody.lab.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A Prometheus on loopback that scrapes the north region of a local cluster every second, with the packaged configuration. */
final class PrometheusServer implements AutoCloseable {
    private final Process process;
    private final String address;

    PrometheusServer(LocalCluster cluster, Path directory) throws IOException {
        Path packaged = Path.of("../packaging/share/prometheus");
        Files.copy(packaged.resolve("alerts.yaml"), directory.resolve("alerts.yaml"));
        Files.writeString(
                directory.resolve("prometheus.yaml"),
                Files.readString(packaged.resolve("prometheus.yaml")).replace("15s", "1s"));
        Files.copy(cluster.getLayout().getCredentials().getAuthoritiesFile(), directory.resolve("ca-cert.pem"));
        Files.writeString(directory.resolve("monitoring.token"), cluster.readToken());
        List<String> targets = cluster.listNodes("north").stream()
                .map(node -> node.apiUrl().getAuthority())
                .toList();
        Json.MAPPER.writeValue(
                directory.resolve("prometheus-targets.json").toFile(), List.of(Map.of("targets", targets)));
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + socket.getLocalPort();
        }
        process = new ProcessBuilder(
                        "prometheus",
                        "--config.file=prometheus.yaml",
                        "--storage.tsdb.path=data",
                        "--web.listen-address=" + address)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("prometheus.log").toFile())
                .start();
    }

    /** Returns the value of each series. */
    List<String> runQuery(String expression) throws IOException {
        URI uri = URI.create("http://%s/api/v1/query?query=%s"
                .formatted(address, URLEncoder.encode(expression, StandardCharsets.UTF_8)));
        try (var input = uri.toURL().openStream()) {
            return Json.MAPPER
                    .readTree(input)
                    .requiredAt("/data/result")
                    .valueStream()
                    .map(series -> series.requiredAt("/value/1").asText())
                    .toList();
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
