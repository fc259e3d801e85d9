package dev.custody.lab.bench.fleet;

import dev.custody.api.model.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Times the commands on all the backups of one incident, each as a process of its own. */
record BackupCommandsRun(FleetRun steps, String requestId, int backupCount) {
    record Result(
            int backupCount, double listSeconds, double holdSeconds, double unholdSeconds, double deleteSeconds) {}

    /** Deletes the backups. Throws unless each command covers every one. */
    Result measureCommands() throws IOException {
        Result result = new Result(
                backupCount,
                measureCommand("backups", backupCount, "list"),
                measureCommand("results", backupCount, "hold"),
                measureCommand("results", backupCount, "unhold"),
                measureCommand("results", backupCount, "delete", "--yes"));
        measureCommand("backups", 0, "list");
        return result;
    }

    private double measureCommand(String listField, int expectedCount, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of("backup"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--created-by", requestId, "--json"));
        StringBuilder document = new StringBuilder();
        double seconds = Stopwatch.measureSeconds(() -> document.append(steps.runCli(command.toArray(String[]::new))));
        int actualCount =
                Json.MAPPER.readTree(document.toString()).required(listField).size();
        if (actualCount != expectedCount) {
            throw new IOException(
                    "%s has %d %s, expected %d".formatted(command, actualCount, listField, expectedCount));
        }
        return seconds;
    }
}
