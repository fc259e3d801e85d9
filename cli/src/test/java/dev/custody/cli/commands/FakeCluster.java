package dev.custody.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.Json;
import dev.custody.cli.FakeNode;
import dev.custody.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One {@link FakeNode} for each region, and commands that run against them. */
final class FakeCluster implements AutoCloseable {
    record Result(int exitCode, String stdout, String stderr) {
        JsonNode parseJson() throws IOException {
            return Json.MAPPER.readTree(stdout);
        }
    }

    final FakeNode north = new FakeNode("north");
    final FakeNode south = new FakeNode("south");
    private final Path configurationFile;

    FakeCluster(Path directory) throws IOException {
        Files.writeString(directory.resolve("token"), "\uFEFF" + FakeNode.TOKEN + "\r\n");
        configurationFile = Files.writeString(
                directory.resolve("client.yaml"), """
                regions:
                  north: {endpoints: ["%s"], token_file: token}
                  south: {endpoints: ["%s/"], token: %s}
                """.formatted(north.getUrl(), south.getUrl(), FakeNode.TOKEN));
    }

    void setGroups(List<GroupView> northViews, List<GroupView> southViews) {
        north.setHandler("/v1/groups/query", _ -> new GroupList("north", northViews, 1024L));
        south.setHandler("/v1/groups/query", _ -> new GroupList("south", southViews, 1024L));
    }

    /** Runs {@code commandLine}, split at spaces, followed by {@code extraArguments}. */
    Result runCommand(String commandLine, Object... extraArguments) {
        List<String> arguments = new ArrayList<>(List.of("--config", configurationFile.toString()));
        arguments.addAll(List.of(commandLine.split(" ")));
        List.of(extraArguments).forEach(argument -> arguments.add(argument.toString()));
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode =
                Main.runCommand(new PrintWriter(stdout), new PrintWriter(stderr), arguments.toArray(String[]::new));
        return new Result(exitCode, stdout.toString(), stderr.toString());
    }

    @Override
    public void close() {
        north.close();
        south.close();
    }
}
