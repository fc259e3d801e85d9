package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatEnum;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.cli.Table;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.ServerCondition;
import java.util.ArrayList;
import java.util.List;

/** A managed server that should be running in {@code region}, and is not. */
record ServerProblem(
        String group, String region, @JsonUnwrapped ServerCondition server) {
    static List<ServerProblem> listProblems(List<MergedGroup> groups) {
        List<ServerProblem> problems = new ArrayList<>();
        groups.forEach(group -> group.regions().forEach((region, side) -> {
            if (side != null) {
                side.serversNotRunning()
                        .forEach(server -> problems.add(new ServerProblem(group.name(), region, server)));
            }
        }));
        return problems;
    }

    /** Returns a paragraph that starts with a line break, or nothing. */
    static String formatProblems(List<ServerProblem> problems) {
        if (problems.isEmpty()) {
            return "";
        }

        Table table = new Table("GROUP", "SERVER", "HOST", "STATE", "CAUSE");
        problems.forEach(problem -> table.addRow(
                problem.group,
                problem.server.name(),
                problem.server.host(),
                formatEnum(problem.server.state()),
                problem.server.message()));
        return "%n%s not running:%n%s"
                .formatted(Formats.formatCount(problems.size(), "managed server"), table.formatFirstRows());
    }
}
