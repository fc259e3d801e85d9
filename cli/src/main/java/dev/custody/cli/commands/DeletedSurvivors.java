package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.cli.Output;
import java.util.List;

/** The groups whose survivor holds a deletion, which a resync mirrors to the losing side. */
record DeletedSurvivors(List<String> groupNames) {
    void printWarning(Output output) {
        if (!groupNames.isEmpty()) {
            output.printWarning("""
                    in %s, the surviving side is deleted and has no disks: %s
                    The resync deletes them in both regions, and their data remains only in the backups.""".formatted(formatCount(groupNames.size(), "group"), String.join(", ", groupNames)));
        }
    }
}
