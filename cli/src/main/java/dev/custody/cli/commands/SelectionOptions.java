package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.config.InvalidFileException;
import dev.custody.config.TextFiles;
import dev.custody.model.Names;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The ways to select groups. A selected group satisfies all that are given. */
final class SelectionOptions {
    @Parameters(paramLabel = "GROUP", description = "Select groups by name.")
    List<String> names = new ArrayList<>();

    @Option(names = "--groups-file", paramLabel = "FILE", description = "Select the groups named in FILE, one a line.")
    private @Nullable Path groupsFile;

    @Option(names = "--selector", paramLabel = "KEY=VALUE", description = "Select groups by label. Repeatable.")
    List<String> labels = new ArrayList<>();

    @Option(names = "--split", description = "Select the groups flagged split_brain_risk.")
    private boolean split;

    @Option(names = "--all", description = "Select every group.")
    private boolean all;

    GroupSelection requireSelection() {
        return findSelection()
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE,
                        "no groups are selected: give names, --selector, --groups-file, --split or --all"));
    }

    /** Names are sorted and unique, so a retry is the same request however it spells the list. */
    Optional<GroupSelection> findSelection() {
        boolean hasCriteria = !names.isEmpty() || groupsFile != null || !labels.isEmpty() || split;
        if (all && hasCriteria) {
            throw new CommandException(
                    ExitCode.USAGE, "--all cannot be combined with names, --selector, --groups-file or --split");
        }
        if (!hasCriteria) {
            return all ? Optional.of(GroupSelection.ALL) : Optional.empty();
        }
        SortedSet<String> allNames = new TreeSet<>();
        names.forEach(name -> allNames.add(Names.checkName("group", name)));
        if (groupsFile != null) {
            allNames.addAll(readGroupsFile(groupsFile));
        }
        return Optional.of(new GroupSelection(List.copyOf(allNames), parseLabels(labels), split, false));
    }

    static Map<String, String> parseLabels(List<String> labels) {
        Map<String, String> selector = new TreeMap<>();
        for (String label : labels) {
            String[] keyAndValue = label.split("=", 2);
            if (keyAndValue.length != 2 || !Names.isValidName(keyAndValue[0])) {
                throw new CommandException(ExitCode.USAGE, "--selector \"%s\" is not KEY=VALUE".formatted(label));
            }
            if (selector.put(keyAndValue[0], keyAndValue[1]) != null) {
                throw new CommandException(ExitCode.USAGE, "--selector has key \"%s\" twice".formatted(keyAndValue[0]));
            }
        }
        return selector;
    }

    /** A file without names is an error: together with another criterion it would otherwise widen the selection. */
    private static List<String> readGroupsFile(Path file) {
        List<String> fileNames = new ArrayList<>();
        List<String> lines = TextFiles.readLines(file);
        for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
            String line = lines.get(lineIndex).strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    fileNames.add(Names.checkName("group", line));
                }
            } catch (IllegalArgumentException exception) {
                throw new InvalidFileException(
                        "%s:%d: %s".formatted(file, lineIndex + 1, exception.getMessage()), exception);
            }
        }
        if (fileNames.isEmpty()) {
            throw new InvalidFileException(file + ": the file names no group; write one name a line", null);
        }
        return fileNames;
    }
}
