package dev.custody.cli.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads XFS with xfs_db. Only the kernel can replay its journal. */
final class XfsLister extends InodeLister {
    /** The position, inode, type, hash and length that precede a name. */
    private static final Pattern DIRECTORY_ENTRY = Pattern.compile("(?md)^\\d+ +(\\d+) +\\w+ +0x\\p{XDigit}+ +(\\d+) ");

    private static final Pattern ATTRIBUTE = Pattern.compile("(?<= =) .*");

    private static final Pattern INODE_HEADER = Pattern.compile("core.mode = (\\d+)\ncore.size = (\\d+)");
    private static final Pattern DIRECTORY_MODE = Pattern.compile("04[0-7]{4}");

    /** The block in the file, the allocation group, the block within it, and the block count. An unwritten extent has flag 1. */
    private static final Pattern EXTENT =
            Pattern.compile("offset (\\d+) startblock \\d+ \\((\\d+)/(\\d+)\\) count (\\d+) flag 0");

    private static final Pattern LOG_ITEM = Pattern.compile("\\w+: cnt:\\d+ .*");
    private static final Pattern SUPERBLOCK_ITEM = Pattern.compile("\\s*BUF: .* start blkno:0x0 .*");

    private long blockBytes;
    private long groupBlockCount;

    @Override
    public @Nullable String recoverImage(Programs programs, Path image) throws IOException {
        if (!readSuperblockField(programs, image, "rblocks").equals("0")) {
            throw new IOException("the file system has a real-time device");
        } else if (readSuperblockField(programs, image, "logstart").equals("0")) {
            return "the journal is on another device, and is not replayed";
        }
        boolean hasPendingChanges = programs.runProgram(
                List.of("xfs_logprint", "-t", image.toString()), List.of(), Set.of(0), XfsLister::hasPendingChanges);
        return hasPendingChanges ? "the xfs journal holds changes, which only the kernel can replay" : null;
    }

    /** The journal of a frozen or idle file system is dirty too, but holds only copies of the superblock. */
    private static boolean hasPendingChanges(InputStream transactions) {
        boolean hasState = false;
        long otherItemCount = 0;
        for (var lines = new Scanner(transactions, StandardCharsets.ISO_8859_1); lines.hasNextLine(); ) {
            String line = lines.nextLine();
            hasState |= line.contains("state: <");
            if (LOG_ITEM.matcher(line).matches()) {
                otherItemCount++;
            } else if (SUPERBLOCK_ITEM.matcher(line).matches()) {
                otherItemCount--;
            }
        }
        return !hasState || otherItemCount != 0;
    }

    @Override
    public long readSizeBytes(Programs programs, Path image) throws IOException {
        return Long.parseLong(readSuperblockField(programs, image, "dblocks"))
                * Long.parseLong(readSuperblockField(programs, image, "blocksize"));
    }

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        blockBytes = Long.parseLong(readSuperblockField(programs, image, "blocksize"));
        groupBlockCount = Long.parseLong(readSuperblockField(programs, image, "agblocks"));
        walkTree(
                programs,
                List.of("xfs_db", "-r", "-f", image.toString()),
                Programs.NO_MESSAGE,
                readSuperblockField(programs, image, "rootino"),
                consumer);
    }

    @Override
    String formatCommands(String inodeNumber, boolean listsDirectory, String delimiter) {
        String query = listsDirectory
                ? "ls"
                : "print core.mode core.size core.gen core.uid core.gid core.ctime.sec core.ctime.nsec core.mtime.sec core.mtime.nsec\nbmap -d";
        return "inode %s\n%s\necho %s".formatted(inodeNumber, query, delimiter);
    }

    @Override
    List<DirectoryEntry> parseDirectory(String output) {
        List<DirectoryEntry> children = new ArrayList<>();
        Matcher entry = DIRECTORY_ENTRY.matcher(output);
        for (int endIndex = 0; entry.find(endIndex); ) {
            endIndex = Math.min(output.length(), entry.end() + Integer.parseInt(entry.group(2)));
            children.add(new DirectoryEntry(output.substring(entry.end(), endIndex), entry.group(1)));
        }
        return children;
    }

    @Override
    @Nullable
    Inode parseInode(String output) {
        Matcher header = INODE_HEADER.matcher(output);
        if (!header.find()) {
            return null;
        }
        List<Extent> extents = EXTENT.matcher(output)
                .results()
                .map(extent -> new Extent(
                        Long.parseLong(extent.group(1)) * blockBytes,
                        (Long.parseLong(extent.group(2)) * groupBlockCount + Long.parseLong(extent.group(3)))
                                * blockBytes,
                        Long.parseLong(extent.group(4)) * blockBytes))
                .toList();
        return new Inode(
                DIRECTORY_MODE.matcher(header.group(1)).matches(),
                false,
                joinMatches(ATTRIBUTE, output),
                Long.parseLong(header.group(2)),
                extents);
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
