package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatEnum;

import dev.custody.cli.ExitCode;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The outcomes of one change for many groups: their exit code, and a text that stays short for thousands. */
record OutcomeReport(List<Entry> entries) {
    record Entry(String group, Outcome outcome, @Nullable RefusalReason reason, String message) {}

    int computeExitCode() {
        if (hasOutcome(Outcome.REFUSED)) {
            return ExitCode.REFUSED;
        } else if (hasOutcome(Outcome.FAILED)) {
            return ExitCode.ERROR;
        }
        return entries.stream().allMatch(entry -> entry.outcome() == Outcome.DONE)
                ? ExitCode.DONE
                : ExitCode.INCOMPLETE;
    }

    /** Describes the groups that are not done, with one paragraph for each outcome and reason. */
    String formatProblems() {
        Map<String, List<Entry>> entriesByCause = new LinkedHashMap<>();
        entries.stream()
                .filter(entry -> entry.outcome() != Outcome.DONE)
                .forEach(entry -> entriesByCause
                        .computeIfAbsent(describeCause(entry), _ -> new ArrayList<>())
                        .add(entry));
        StringBuilder text = new StringBuilder();
        entriesByCause.forEach((cause, members) -> {
            Entry first = members.getFirst();
            text.append("%s: %s%n"
                    .formatted(
                            cause,
                            NameLists.abbreviateNames(
                                    members.stream().map(Entry::group).toList())));
            if (!first.message().isEmpty()) {
                boolean sameMessage =
                        members.stream().allMatch(entry -> entry.message().equals(first.message()));
                text.append("  %s%s%n"
                        .formatted(sameMessage ? "" : "for example, " + first.group() + ": ", first.message()));
            }
        });
        return text.toString();
    }

    private boolean hasOutcome(Outcome outcome) {
        return entries.stream().anyMatch(entry -> entry.outcome() == outcome);
    }

    private static String describeCause(Entry entry) {
        return formatEnum(entry.outcome()) + (entry.reason() == null ? "" : " (" + formatEnum(entry.reason()) + ")");
    }
}
