package dev.custody.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The state of both regions and the metrics of their nodes. It holds no spec, because a server's parameters can be secret. */
public final class SupportBundle {
    private static final List<String> RESOURCES = List.of(
            "region", "status", "nodes", "groups", "drills", "attachments", "jobs?limit=200", "audit?limit=2000");

    /** Free text can quote a request or a server's parameters. */
    private static final List<String> FREE_TEXT_KEYS = List.of("detail", "message");

    private final SortedMap<String, String> textsByName = new ConcurrentSkipListMap<>();
    private final SortedMap<String, String> failuresByName = new ConcurrentSkipListMap<>();

    public void collectFiles(ClusterClient cluster) {
        runConcurrently(cluster.listRegions().stream()
                .flatMap(region -> Stream.concat(
                        RESOURCES.stream().<Runnable>map(resource -> () -> collectResource(region, resource)),
                        Stream.of(() -> collectMetrics(region)))));
    }

    public int getFileCount() {
        return textsByName.size();
    }

    /** Returns the reason for each file that is missing. */
    public Map<String, String> getFailures() {
        return failuresByName;
    }

    public byte[] encodeZip() throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            writeEntries(zip, textsByName, "");
            writeEntries(zip, failuresByName, ".error");
        }
        return bytes.toByteArray();
    }

    private void collectResource(ApiClient region, String resource) {
        addFile("%s/%s.json".formatted(region.getRegionName(), resource.replaceFirst("\\?.*", "")), () -> {
            JsonNode document = region.sendRequest("/v1/" + resource, null, JsonNode.class);
            FREE_TEXT_KEYS.forEach(
                    key -> document.findParents(key).forEach(parent -> ((ObjectNode) parent).remove(key)));
            return document.toPrettyString();
        });
    }

    private void collectMetrics(ApiClient region) {
        String directoryName = region.getRegionName() + "/metrics";
        try {
            runConcurrently(region.listNodes().nodes().stream()
                    .map(node -> () -> addFile(
                            "%s/%s.txt".formatted(directoryName, node.name()),
                            () -> region.readMetrics(URI.create(node.apiUrl())))));
        } catch (ApiException exception) {
            failuresByName.put(directoryName, String.valueOf(exception.getMessage()));
        }
    }

    private void addFile(String name, Supplier<String> readText) {
        try {
            textsByName.put(name, readText.get());
        } catch (ApiException exception) {
            failuresByName.put(name, String.valueOf(exception.getMessage()));
        }
    }

    private static void runConcurrently(Stream<Runnable> tasks) {
        tasks.<Future<?>>map(BackgroundTasks.EXECUTOR::submit).toList().forEach(BackgroundTasks::awaitResult);
    }

    private static void writeEntries(ZipOutputStream zip, Map<String, String> texts, String suffix) throws IOException {
        for (Map.Entry<String, String> text : texts.entrySet()) {
            zip.putNextEntry(new ZipEntry(text.getKey() + suffix));
            zip.write(text.getValue().getBytes(UTF_8));
        }
    }
}
