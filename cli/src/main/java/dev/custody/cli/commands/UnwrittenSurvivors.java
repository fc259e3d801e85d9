package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.cli.Output;
import dev.custody.model.NameLists;
import java.util.List;

/** The groups whose survivor has written nothing since the fork, although their losing side has. */
record UnwrittenSurvivors(List<String> groupNames) {
    /** Names every group, because the operator has to decide about each. */
    void printWarning(Output output) {
        if (!groupNames.isEmpty()) {
            output.printWarning("""
                    in %s, only the side that would be stood down has written since the fork: %s
                    Those writes would remain only in the backups. To keep the written side: custody resync plan --prefer-written""".formatted(formatCount(groupNames.size(), "group"), String.join(", ", groupNames)));
        }
    }

    /** Completes {@code proposal}, such as "Stand down north", to the question that the operator confirms. */
    String formatQuestion(String proposal) {
        return groupNames.isEmpty()
                ? proposal + "?"
                : "%s, although only the losing side of %s has written?"
                        .formatted(proposal, NameLists.abbreviateNames(groupNames));
    }
}
