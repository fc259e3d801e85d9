package dev.custody.cli.files;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads XFS with xfs_db. Only the kernel can replay its journal. */
final class XfsLister extends InodeLister {
    /** The position, inode, type, hash and length that precede a name. */
    private static final Pattern DIRECTORY_ENTRY =
            Pattern.compile("(?md)^\\d+ +(\\d+) +(\\w+) +0x\\p{XDigit}+ +(\\d+) ");

    private static final Pattern ATTRIBUTE = Pattern.compile("(?<= =) .*");

    /** The allocation group, the block within it, and the block count. */
    private static final Pattern EXTENT = Pattern.compile("\\((\\d+)/(\\d+)\\) count (\\d+)");

    private long blockBytes;
    private long groupBlockCount;

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        blockBytes = Long.parseLong(readSuperblockField(programs, image, "blocksize"));
        groupBlockCount = Long.parseLong(readSuperblockField(programs, image, "agblocks"));
        walkTree(
                programs,
                List.of("xfs_db", "-r", "-f", image.toString()),
                readSuperblockField(programs, image, "rootino"),
                consumer);
    }

    @Override
    String formatCommands(Inode inode, String delimiter) {
        String query = inode.isDirectory() ? "ls" : "print core.gen core.size core.ctime.sec core.ctime.nsec\nbmap -d";
        return "inode %s\n%s\necho %s".formatted(inode.number(), query, delimiter);
    }

    @Override
    List<Inode> parseDirectory(String output) {
        List<Inode> children = new ArrayList<>();
        Matcher entry = DIRECTORY_ENTRY.matcher(output);
        for (int endIndex = 0; entry.find(endIndex); ) {
            endIndex = Math.min(output.length(), entry.end() + Integer.parseInt(entry.group(3)));
            children.add(new Inode(
                    output.substring(entry.end(), endIndex),
                    entry.group(1),
                    entry.group(2).equals("directory")));
        }
        return children;
    }

    @Override
    Entry parseFile(String path, String output) {
        List<Range> extents = EXTENT.matcher(output)
                .results()
                .map(extent -> new Range(
                        (Long.parseLong(extent.group(1)) * groupBlockCount + Long.parseLong(extent.group(2)))
                                * blockBytes,
                        Long.parseLong(extent.group(3)) * blockBytes))
                .toList();
        return new Entry(path, joinMatches(ATTRIBUTE, output), extents);
    }

    private static String readSuperblockField(Programs programs, Path image, String fieldName) throws IOException {
        return joinMatches(
                        ATTRIBUTE,
                        programs.readOutput(
                                Set.of(0),
                                "xfs_db",
                                "-r",
                                "-c",
                                "sb 0",
                                "-c",
                                "print " + fieldName,
                                "-f",
                                image.toString()))
                .strip();
    }
}
