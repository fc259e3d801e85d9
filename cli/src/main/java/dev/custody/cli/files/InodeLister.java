package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Walks a directory tree with a file system debugger, which runs twice for each level. Only an inode tells a file's type. */
abstract class InodeLister implements FileLister {
    /** {@code name} has one character for each byte. */
    record DirectoryEntry(String name, String inodeNumber) {}

    record Inode(boolean isDirectory, boolean isEncrypted, String attributes, long sizeBytes, List<Extent> extents) {}

    /** A request for a directory's entries, or for an inode. */
    private record Query(
            String path,
            String inodeNumber,
            boolean listsDirectory,
            @Nullable String encryptedDirectory) {}

    /** Returns the commands that list a directory or describe an inode, and then print {@code delimiter}. */
    abstract String formatCommands(String inodeNumber, boolean listsDirectory, String delimiter);

    abstract List<DirectoryEntry> parseDirectory(String output);

    /** Returns null if {@code output} describes no inode. */
    abstract @Nullable Inode parseInode(String output);

    /** The debuggers exit with 0 after an error, so each line on stderr must match {@code expectedMessage}. */
    final void walkTree(
            Programs programs,
            List<String> command,
            Pattern expectedMessage,
            String rootNumber,
            Consumer<Entry> consumer)
            throws IOException {
        // No name in the guest can imitate it.
        String delimiter = UUID.randomUUID().toString();
        Set<String> visitedNumbers = new HashSet<>();
        for (List<Query> pending = List.of(new Query("", rootNumber, true, null)); !pending.isEmpty(); ) {
            List<Query> queries = pending.stream()
                    .filter(query -> !query.listsDirectory() || visitedNumbers.add(query.inodeNumber()))
                    .toList();
            pending = programs.runProgram(
                    command,
                    queries.stream()
                            .map(query -> formatCommands(query.inodeNumber(), query.listsDirectory(), delimiter))
                            .toList(),
                    Set.of(0),
                    stdout -> parseAnswers(queries, new Scanner(stdout, ISO_8859_1).useDelimiter(delimiter), consumer));
            programs.checkLastMessages(command.getFirst(), expectedMessage);
        }
    }

    static String joinMatches(Pattern pattern, String output) {
        return pattern.matcher(output).results().map(MatchResult::group).collect(Collectors.joining());
    }

    private List<Query> parseAnswers(List<Query> queries, Scanner outputs, Consumer<Entry> consumer)
            throws IOException {
        List<Query> nextQueries = new ArrayList<>();
        for (Query query : queries) {
            String output = outputs.hasNext() ? outputs.next() : "";
            String encryptedDirectory = query.encryptedDirectory();
            if (query.listsDirectory()) {
                List<DirectoryEntry> children = parseDirectory(output);
                if (children.isEmpty()) {
                    throw createReadFailure(query.path() + "/");
                }
                children.stream()
                        .filter(child ->
                                !child.name().equals(".") && !child.name().equals(".."))
                        .forEach(child -> nextQueries.add(createChildQuery(query, child)));
                continue;
            }
            Inode inode = parseInode(output);
            if (inode == null) {
                throw createReadFailure(query.path());
            } else if (inode.isDirectory()) {
                nextQueries.add(new Query(
                        query.path(),
                        query.inodeNumber(),
                        true,
                        encryptedDirectory == null && inode.isEncrypted() ? query.path() : encryptedDirectory));
            } else {
                consumer.accept(new Entry(
                        query.path(), inode.attributes(), inode.sizeBytes(), inode.extents(), encryptedDirectory));
            }
        }
        return nextQueries;
    }

    private static Query createChildQuery(Query directory, DirectoryEntry child) {
        // Ciphertext can contain a slash.
        String name = directory.encryptedDirectory() == null
                ? child.name()
                : Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(child.name().getBytes(ISO_8859_1));
        return new Query(directory.path() + "/" + name, child.inodeNumber(), false, directory.encryptedDirectory());
    }

    private static IOException createReadFailure(String path) {
        return new IOException("the inode of %s cannot be read".formatted(FileNames.formatPath(path)));
    }
}
