package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.custody.api.model.BackupChanges.Range;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads ext2, ext3 and ext4 with debugfs. */
final class Ext4Lister extends InodeLister {
    /** The inode, mode, type, owner, group, size, date, time and name. */
    private static final Pattern DIRECTORY_ENTRY = Pattern.compile("(?md)^ *([1-9]\\d*) .*? \\d\\d:\\d\\d (.+)$");

    private static final Pattern INODE_HEADER =
            Pattern.compile("(?s)Inode: \\d+ +Type: (\\w+).*? Flags: 0x(\\p{XDigit}+).*? Size: (\\d+)");

    private static final Pattern ATTRIBUTE =
            Pattern.compile("(?<=Inode:|Mode:|Generation:|User:|Group:|Size:|[cm]time:) +\\S+");

    private static final Pattern EXTENT_LIST = Pattern.compile("\n(?:EXTENTS|BLOCKS):\n([^\n]*)");

    /** The first block in the file, and the first and last on the disk. An unwritten extent has {@code [u]}, and does not match. */
    private static final Pattern EXTENT = Pattern.compile("\\((\\d+)(?:-\\d+)?\\):(\\d+)(?:-(\\d+))?");

    private static final Pattern GEOMETRY = Pattern.compile("(?s)\nBlock count: +(\\d+).*?\nBlock size: +(\\d+)");
    private static final Pattern FEATURES = Pattern.compile("(?m)^Filesystem features:.*");
    private static final Pattern DEBUGFS_BANNER = Pattern.compile("debugfs \\d.*|.*: catastrophic mode .*");

    /** e2fsck exits with 0 after these. */
    private static final Pattern REPLAY_FAILURE =
            Pattern.compile("(?m)^e2fsck: .*|Journal checksum error.*|Journal transaction \\d+ was corrupt.*");

    private static final long ENCRYPT_FLAG = 0x800;

    private static final Pattern JOURNALED_BLOCK = Pattern.compile("FS block (\\d+) logged at");

    private long blockBytes;
    private List<Range> replayedRanges = List.of();

    @Override
    public @Nullable String recoverImage(Programs programs, Path image) throws IOException {
        String superblock = programs.readOutput(Set.of(0), "dumpe2fs", "-h", image.toString());
        blockBytes = Long.parseLong(programs.readOutput(
                Set.of(0), "blkid", "--probe", "--match-tag=BLOCK_SIZE", "--output=value", image.toString()));
        String features = joinMatches(FEATURES, superblock);
        if (!features.contains("needs_recovery")) {
            return null;
        } else if (!superblock.contains("\nJournal inode:")) {
            return "the journal is on another device, and is not replayed";
        }
        replayedRanges = programs.runProgram(
                List.of("debugfs", "-c", "-R", "logdump -a", image.toString()),
                List.of(),
                Set.of(0),
                stdout -> new Scanner(stdout, ISO_8859_1)
                        .findAll(JOURNALED_BLOCK)
                        .map(block -> new Range(Long.parseLong(block.group(1)) * blockBytes, blockBytes))
                        .toList());
        String dumpErrors = DEBUGFS_BANNER
                .matcher(programs.readLastMessages())
                .replaceAll("")
                .strip();
        String output = programs.readOutput(Set.of(0, 1), "e2fsck", "-p", "-E", "journal_only", image.toString());
        if (features.contains("fast_commit")) {
            return "the journal can hold fast commits, which only the kernel replays correctly";
        }
        Matcher failure = REPLAY_FAILURE.matcher(output + "\n" + programs.readLastMessages());
        if (failure.find()) {
            return "the journal cannot be replayed: " + failure.group();
        }
        return dumpErrors.isEmpty() ? null : "the journal's blocks cannot be listed: " + dumpErrors;
    }

    @Override
    public List<Range> listReplayedRanges() {
        return replayedRanges;
    }

    @Override
    public long readSizeBytes(Programs programs, Path image) throws IOException {
        Matcher geometry = GEOMETRY.matcher(programs.readOutput(Set.of(0), "dumpe2fs", "-h", image.toString()));
        if (!geometry.find()) {
            throw new IOException("dumpe2fs printed no block count and block size");
        }
        return Long.parseLong(geometry.group(1)) * Long.parseLong(geometry.group(2));
    }

    @Override
    public void listFiles(Programs programs, Path image, Consumer<Entry> consumer) throws IOException {
        walkTree(programs, List.of("debugfs", "-c", "-f", "-", image.toString()), DEBUGFS_BANNER, "2", consumer);
    }

    @Override
    String formatCommands(String inodeNumber, boolean listsDirectory, String delimiter) {
        // Without -r, all encrypted names of one length are printed alike.
        return "%s <%s>\n#%s".formatted(listsDirectory ? "ls -l -r" : "stat", inodeNumber, delimiter);
    }

    @Override
    List<DirectoryEntry> parseDirectory(String output) {
        return DIRECTORY_ENTRY
                .matcher(output)
                .results()
                .map(entry -> new DirectoryEntry(FileNames.unescapeBytes(entry.group(2)), entry.group(1)))
                .toList();
    }

    @Override
    @Nullable
    Inode parseInode(String output) {
        Matcher header = INODE_HEADER.matcher(output);
        if (!header.find()) {
            return null;
        }
        // A short symbolic link has no blocks, and its target is printed unescaped.
        int targetIndex = output.indexOf("\nFast link dest: ");
        String target = targetIndex < 0 ? "" : output.substring(targetIndex);
        Matcher extentList = EXTENT_LIST.matcher(output);
        return new Inode(
                header.group(1).equals("directory"),
                (Long.parseLong(header.group(2), 16) & ENCRYPT_FLAG) != 0,
                joinMatches(ATTRIBUTE, output) + target,
                Long.parseLong(header.group(3)),
                target.isEmpty() && extentList.find()
                        ? EXTENT.matcher(extentList.group(1))
                                .results()
                                .map(this::parseExtent)
                                .toList()
                        : List.of());
    }

    private Extent parseExtent(MatchResult extent) {
        long firstBlock = Long.parseLong(extent.group(2));
        long lastBlock = Long.parseLong(Objects.requireNonNullElse(extent.group(3), extent.group(2)));
        return new Extent(
                Long.parseLong(extent.group(1)) * blockBytes,
                firstBlock * blockBytes,
                (lastBlock + 1 - firstBlock) * blockBytes);
    }
}
