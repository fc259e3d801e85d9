package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads ext2, ext3 and ext4 with debugfs. */
final class Ext4Lister extends InodeLister {
    /** The inode, mode, type, owner, group, size, date, time and name. */
    private static final Pattern DIRECTORY_ENTRY =
            Pattern.compile("(?md)^ *([1-9]\\d*) +([0-7]+) .*? \\d\\d:\\d\\d (.+)$");

    private static final Pattern ESCAPED_BYTE = Pattern.compile("\\\\x(\\p{XDigit}{2})");
    private static final Pattern ATTRIBUTE = Pattern.compile("(?<=Inode:|Generation:|Size:|[cm]time:) \\S+");
    private static final Pattern EXTENT = Pattern.compile("\\(\\d[-\\d]*(?:\\[u])?\\):(\\d+)(?:-(\\d+))?");
    private static final Pattern DIRECTORY_MODE = Pattern.compile("4[0-7]{4}");

    private long blockBytes;

    @Override
    public boolean replaysJournal() {
        return true;
    }

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        programs.readOutput(Set.of(0, 1), "e2fsck", "-y", "-E", "journal_only", image.toString());
        blockBytes = Long.parseLong(programs.readOutput(
                Set.of(0), "blkid", "--probe", "--match-tag=BLOCK_SIZE", "--output=value", image.toString()));
        walkTree(programs, List.of("debugfs", "-c", "-f", "-", image.toString()), "2", consumer);
    }

    @Override
    String formatCommands(Inode inode, String delimiter) {
        return "%s <%s>\n#%s".formatted(inode.isDirectory() ? "ls -l" : "stat", inode.number(), delimiter);
    }

    @Override
    List<Inode> parseDirectory(String output) {
        return DIRECTORY_ENTRY
                .matcher(output)
                .results()
                .map(entry -> new Inode(
                        unescapeName(entry.group(3)),
                        entry.group(1),
                        DIRECTORY_MODE.matcher(entry.group(2)).matches()))
                .toList();
    }

    @Override
    Entry parseFile(String path, String output) {
        List<Range> extents = EXTENT.matcher(output)
                .results()
                .map(extent -> {
                    long firstBlock = Long.parseLong(extent.group(1));
                    long lastBlock = Long.parseLong(Objects.requireNonNullElse(extent.group(2), extent.group(1)));
                    return new Range(firstBlock * blockBytes, (lastBlock + 1 - firstBlock) * blockBytes);
                })
                .toList();
        return new Entry(path, joinMatches(ATTRIBUTE, output), extents);
    }

    private static String unescapeName(String name) {
        return ESCAPED_BYTE
                .matcher(name)
                .replaceAll(
                        match -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 16))));
    }
}
