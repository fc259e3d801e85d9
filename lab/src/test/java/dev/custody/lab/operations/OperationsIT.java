package dev.custody.lab.operations;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.DetachedProcess;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.lab.orders.OrderClient;
import dev.custody.servers.process.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Monitoring, restarts and logs on one cluster with TLS. {@code -Doperations.groupCount} sets its initial size. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
    private static final int GROUP_COUNT = Integer.getInteger("operations.groupCount", 60);
    private static final int WRITER_COUNT = 12;
    private static final int ADDED_GROUP_COUNT = 2000;
    private static final int MAX_LOG_LINE_COUNT_DURING_CUT = 100;
    private static final Duration CUT_DURATION = Duration.ofSeconds(15);

    @AutoClose
    private static ScopedCluster scope;

    @AutoClose
    private static NodeProbes probes;

    @TempDir
    static Path directory;

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        scope = ScopedCluster.start(null, ClusterOptions.DEFAULT.withTls(true));
        cluster = scope.getCluster();
        probes = new NodeProbes(cluster);
        createGroups("g", GROUP_COUNT, "");
    }

    @Test
    @Order(1)
    void servesExactlyTheDocumentedMetricsIncludingThoseOfTheAlertRules() throws Exception {
        LocalNode node = cluster.listNodes(NORTH).getFirst();
        assertThat(probes.sendRequest(node, "/v1/health").statusCode()).isEqualTo(200);
        Path metricsFile = Files.write(directory.resolve("metrics.txt"), probes.scrapeMetrics(node));

        assertThat(findMetricNames(metricsFile))
                .containsAll(findMetricNames(Path.of("../packaging/share/prometheus/alerts.yaml")))
                .isEqualTo(findMetricNames(Path.of("../docs/operating/monitoring.md")));
        CommandOutput.runProgram(directory, "sh", "-c", "promtool check metrics < metrics.txt")
                .assertSuccess();
        waitForMetric(NORTH, "custody_sending_groups", "\"protected\"", GROUP_COUNT);
        waitForMetric(SOUTH, "custody_groups", "\"standby\"", GROUP_COUNT);

        try (NbdClient disk = NbdClient.connect(node.nbdUrl(), "g0/data")) {
            disk.write(0, new byte[8192]);
        }
        waitForMetric(NORTH, "custody_gateway_bytes_total", "\"write\"", 8192);
    }

    @Test
    @Order(2)
    void answersEveryQueryOfTheDashboard(@TempDir Path prometheusDirectory) throws Exception {
        List<String> expressions = Json.MAPPER
                .readTree(Path.of("../packaging/share/grafana/custody.json").toFile())
                .findValuesAsText("expr");
        try (var prometheus = new PrometheusServer(cluster, prometheusDirectory);
                NbdClient disk =
                        NbdClient.connect(cluster.listNodes(NORTH).getFirst().nbdUrl(), "g0/data")) {
            awaitCondition("every query has a number")
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .untilAsserted(() -> {
                        disk.write(0, new byte[8192]);
                        for (String expression : expressions) {
                            List<String> values = prometheus.runQuery(
                                    expression.replace("$region", ".*").replace("$__rate_interval", "1m"));
                            assertThat(values)
                                    .as(expression)
                                    .anyMatch(value ->
                                            (expression.contains("custody_link") || expression.contains("latency"))
                                                    ? Double.parseDouble(value) > 0
                                                    : !value.equals("NaN"));
                        }
                    });
        }
        assertThat(expressions).hasSizeGreaterThan(10);
    }

    @Test
    @Order(3)
    void reportsCapacityOfBothRegions() throws IOException {
        JsonNode regions = CommandOutput.runCustody(
                        "report",
                        "capacity",
                        "--json",
                        "--config=" + cluster.getLayout().getClientConfigurationFile())
                .assertSuccess()
                .parseJson()
                .required("regions");

        assertThat(regions)
                .hasSize(2)
                .allSatisfy(region ->
                        assertThat(region.required("free_bytes").asLong()).isPositive());
    }

    @Test
    @Order(4)
    void restartsEveryNodeInTurnWithoutErrorOnTheOthers() throws Exception {
        List<LocalNode> nodes = cluster.listNodes(NORTH);
        for (LocalNode node : nodes) {
            LocalNode gateway = nodes.get((nodes.indexOf(node) + 1) % nodes.size());
            probes.waitUntilRestartIsSafe(node);
            List<VerifyingWriter> writers = new ArrayList<>();
            for (int index = 0; index < WRITER_COUNT; index++) {
                writers.add(new VerifyingWriter(
                        NbdClient.connect(gateway.nbdUrl(), "g" + index + "/data"), nodes.indexOf(node)));
            }
            waitForWrites(writers);

            terminateNode(node);
            assertThat(readLog(node)).anyMatch(line -> line.endsWith("the handover is complete"));
            waitForWrites(writers);
            assertThat(probes.sendRequest(gateway, "/v1/ready/restart").statusCode())
                    .isEqualTo(503);
            cluster.startNode(node.name());
            probes.waitUntilRestartIsSafe(node);
            waitForWrites(writers);

            List<Duration> stalls = new ArrayList<>();
            for (VerifyingWriter writer : writers) {
                stalls.add(writer.stopAndVerify());
            }
            System.out.printf(
                    "{\"restarted_node\": \"%s\", \"max_stall_millis\": %d}%n",
                    node.name(), Collections.max(stalls).toMillis());
        }
        waitForMetric(NORTH, "custody_region_missing_replica_groups", "", 0);
    }

    @Test
    @Order(5)
    void adoptsManagedServerAfterItsHostLostTheDataDirectory() throws Exception {
        createGroups(
                "managed", 1, "driver: %s, hosts: {north: north-1}, ".formatted(ClusterOptions.ORDER_ENTRY_DRIVER));
        waitForRunningServer();
        // A server that has not attached its disk yet exits when its gateway dies.
        try (var client = OrderClient.start(cluster, NORTH, "managed0", "server")) {
            OrderClient.waitForOrders(List.of(client), 1, Operator.TIMEOUT);
        }
        List<ManagedProcess> servers = cluster.listManagedServers(NORTH);
        assertThat(servers).hasSize(1);
        LocalNode host = cluster.readState().getNode("north-1");

        cluster.killNodes(List.of(host.name()));
        CommandOutput.runProgram(directory, "rm", "-r", host.dataDirectory().toString())
                .assertSuccess();
        cluster.startNode(host.name());
        probes.waitUntilRestartIsSafe(host);

        assertThat(readLog(host)).anyMatch(line -> line.contains("group=managed0 server=server: adopted"));
        assertThat(cluster.listManagedServers(NORTH)).isEqualTo(servers);
        runCustody("release", "managed0", "--region", NORTH, "--yes");
        assertThat(cluster.listManagedServers(NORTH)).isEmpty();
    }

    /** The cut's log stays far below one line per group. {@code LogRateLimiterTest} covers a duration of days. */
    @Test
    @Order(6)
    void reportsCutOfThousandsOfGroupsWithBoundedLogsAndSeries() throws Exception {
        LocalNode node = cluster.listNodes(NORTH).getFirst();
        int initialSeriesCount = probes.scrapeMetrics(node).size();
        createGroups("added", ADDED_GROUP_COUNT, "");
        int sendingGroupCount = runCustody("group", "list", "--json")
                .parseJson()
                .required("groups")
                .size();
        long initialLineCount = countLogLines();

        cluster.connectLink().cutLink();
        waitForMetric(NORTH, "custody_sending_groups", "\"peer_unreachable\"", sendingGroupCount);
        try (NbdClient disk = NbdClient.connect(node.nbdUrl(), "added0/data")) {
            disk.write(0, new byte[] {1});
        }
        runCustody("takeover", "added1", "--region", SOUTH, "--force", "--yes");
        Thread.sleep(CUT_DURATION);

        waitForMetric(NORTH, "custody_rpo_breached_groups", "", 1);
        waitForMetric(SOUTH, "custody_split_brain_risk_groups", "", 1);
        assertThat(probes.scrapeMetrics(node)).hasSize(initialSeriesCount);
        assertThat(countLogLines() - initialLineCount).isLessThan(MAX_LOG_LINE_COUNT_DURING_CUT);
    }

    private static void createGroups(String namePrefix, int count, String serverKeys) throws IOException {
        Path file = Files.writeString(
                directory.resolve("groups.yaml"),
                IntStream.range(0, count)
                        .mapToObj(index ->
                                "  - {name: %s%d, active_region: north, rpo: %s, servers: [{name: server, %sdisks: [{name: data, size: 1GiB}]}]}\n"
                                        .formatted(namePrefix, index, index == 0 ? "10s" : "1h", serverKeys))
                        .collect(joining("", "groups:\n", "")));
        runCustody("group", "apply", "-f", file.toString());
        runCustody("group", "wait", "--all", "--for", "protected");
    }

    private static CommandOutput runCustody(String... arguments) {
        String configuration = "--config=" + cluster.getLayout().getClientConfigurationFile();
        return CommandOutput.runCustody(Stream.concat(Stream.of(configuration), Stream.of(arguments))
                        .toArray(String[]::new))
                .assertSuccess();
    }

    private static void terminateNode(LocalNode node) {
        var process = new DetachedProcess(node.pid(), node.processStart());
        ProcessHandle.of(process.pid()).orElseThrow().destroy();
        awaitCondition(node.name() + " has exited").until(() -> !process.isAlive());
    }

    private static void waitForWrites(List<VerifyingWriter> writers) {
        List<Long> initialCounts =
                writers.stream().map(VerifyingWriter::getAcknowledgedCount).toList();
        awaitCondition("every writer makes progress")
                .until(() -> IntStream.range(0, writers.size())
                        .allMatch(index -> writers.get(index).getAcknowledgedCount() > initialCounts.get(index) + 1));
    }

    private static void waitForRunningServer() {
        awaitCondition("the server runs")
                .until(() -> !runCustody("group", "list", "managed0", "--json")
                        .parseJson()
                        .requiredAt("/groups/0/regions/north/running_servers")
                        .isEmpty());
    }

    private static void waitForMetric(String region, String name, String label, double expectedSum) {
        awaitCondition(name + " " + label)
                .pollInterval(Duration.ofMillis(500))
                .untilAsserted(
                        () -> assertThat(probes.sumMetric(region, name, label)).isEqualTo(expectedSum));
    }

    private static Set<String> findMetricNames(Path file) throws IOException {
        return Pattern.compile("custody_[a-z_]+")
                .matcher(Files.readString(file))
                .results()
                .map(MatchResult::group)
                .collect(toSet());
    }

    private static List<String> readLog(LocalNode node) throws IOException {
        return Files.readAllLines(cluster.getLayout().getLogFile(node.name()));
    }

    private static long countLogLines() throws IOException {
        long lineCount = 0;
        for (LocalNode node : cluster.readState().nodes()) {
            lineCount += readLog(node).size();
        }
        return lineCount;
    }
}
