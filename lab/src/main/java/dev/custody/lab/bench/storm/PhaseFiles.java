package dev.custody.lab.bench.storm;

import dev.custody.api.model.Json;
import dev.custody.lab.bench.storm.workload.Partition;
import dev.custody.lab.bench.storm.workload.StormParameters;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The files through which the phases of a storm on a deployment pass their results to later phases. */
final class PhaseFiles {
    /** The parameters are stored so that phases that were given different options cannot be combined. */
    record PhaseResult<T>(StormParameters parameters, Map<String, Double> phaseSeconds, T content) {}

    private static final String RESULT_EXTENSION = "json.gz";

    private final Path directory;
    private final StormParameters parameters;
    private final Map<String, Double> longestPhaseSeconds = new LinkedHashMap<>();

    PhaseFiles(Path directory, StormParameters parameters) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.parameters = parameters;
    }

    /** Tells the operator's script that this process is ready for the link to be healed. */
    void markReady(Phase phase, Partition partition) throws IOException {
        Files.write(getFile(phase, partition, "ready"), new byte[0]);
    }

    void writeResult(Phase phase, Partition partition, PhaseTimer timer, Object content) throws IOException {
        Path file = getFile(phase, partition, RESULT_EXTENSION);
        Path temporaryFile = Path.of(file + ".tmp");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(temporaryFile))) {
            Json.MAPPER.writeValue(output, new PhaseResult<>(parameters, timer.getPhaseSeconds(), content));
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    <T> T readResult(Phase phase, Partition partition, Class<T> contentType) throws IOException {
        Path file = getFile(phase, partition, RESULT_EXTENSION);
        if (!Files.exists(file)) {
            throw new IllegalArgumentException(
                    "%s is missing; run --phase=%s, or copy the file from the host that did".formatted(file, phase));
        }
        PhaseResult<T> result;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            result = Json.MAPPER.readValue(
                    input, Json.MAPPER.getTypeFactory().constructParametricType(PhaseResult.class, contentType));
        }
        if (!result.parameters().equals(parameters)) {
            throw new IllegalArgumentException("%s was written with other options: %s, expected %s"
                    .formatted(file, result.parameters(), parameters));
        }
        result.phaseSeconds().forEach((name, seconds) -> longestPhaseSeconds.merge(name, seconds, Math::max));
        return result.content();
    }

    <T> List<T> readPartitions(Phase phase, int partitionCount, Class<T> contentType) throws IOException {
        List<T> contents = new ArrayList<>();
        for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
            contents.add(readResult(phase, new Partition(partitionIndex, partitionCount), contentType));
        }
        return contents;
    }

    /** Returns each step's longest duration in the files that were read. */
    Map<String, Double> getLongestPhaseSeconds() {
        return longestPhaseSeconds;
    }

    private Path getFile(Phase phase, Partition partition, String extension) {
        return directory.resolve("%s-%d-of-%d.%s".formatted(phase, partition.index(), partition.count(), extension));
    }
}
