package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Walks a directory tree with a file system debugger, which runs once for each level. */
abstract class InodeLister implements FileLister {
    /** {@code name} has one character for each byte. */
    record Inode(String name, String number, boolean isDirectory) {}

    /** Returns the commands that list a directory or describe another inode, and then print {@code delimiter}. */
    abstract String formatCommands(Inode inode, String delimiter);

    abstract List<Inode> parseDirectory(String output);

    /** The entry has no attributes if {@code output} describes no inode. */
    abstract Entry parseFile(String path, String output);

    final void walkTree(Programs programs, List<String> command, String rootNumber, Consumer<Entry> consumer)
            throws IOException {
        // No name in the guest can imitate it.
        String delimiter = UUID.randomUUID().toString();
        Set<String> visitedNumbers = new HashSet<>();
        for (List<Inode> level = List.of(new Inode("", rootNumber, true)); !level.isEmpty(); ) {
            List<Inode> inodes = level.stream()
                    .filter(inode -> !inode.isDirectory() || visitedNumbers.add(inode.number()))
                    .toList();
            level = programs.runProgram(
                    command,
                    inodes.stream()
                            .map(inode -> formatCommands(inode, delimiter))
                            .toList(),
                    Set.of(0),
                    stdout -> parseLevel(inodes, new Scanner(stdout, ISO_8859_1).useDelimiter(delimiter), consumer));
        }
    }

    static String joinMatches(Pattern pattern, String output) {
        return pattern.matcher(output).results().map(MatchResult::group).collect(Collectors.joining());
    }

    private List<Inode> parseLevel(List<Inode> inodes, Scanner outputs, Consumer<Entry> consumer) throws IOException {
        List<Inode> nextLevel = new ArrayList<>();
        for (Inode inode : inodes) {
            String path = new String(inode.name().getBytes(ISO_8859_1), UTF_8);
            String output = outputs.hasNext() ? outputs.next() : "";
            if (inode.isDirectory()) {
                List<Inode> children = parseDirectory(output);
                checkReadable(!children.isEmpty(), path + "/");
                children.stream()
                        .filter(child ->
                                !child.name().equals(".") && !child.name().equals(".."))
                        .forEach(child -> nextLevel.add(
                                new Inode(inode.name() + "/" + child.name(), child.number(), child.isDirectory())));
            } else {
                Entry entry = parseFile(path, output);
                checkReadable(!entry.attributes().isEmpty(), path);
                consumer.accept(entry);
            }
        }
        return nextLevel;
    }

    private static void checkReadable(boolean isReadable, String path) throws IOException {
        if (!isReadable) {
            throw new IOException("the inode of %s cannot be read".formatted(path));
        }
    }
}
