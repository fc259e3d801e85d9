package dev.custody.cli.commands;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupChanges;
import dev.custody.api.model.Json;
import dev.custody.cli.ApiSamples;
import dev.custody.cli.ExitCode;
import dev.custody.cli.FakeGateway;
import dev.custody.cli.Main;
import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs {@code backup changes --files --since} on the images {@code earlier.img} and {@code later.img}. The command is a child
 * process, so that its {@code PATH} can have a fake {@code nbdfuse}, which copies an image instead of mounting it.
 */
class ChangedFileListTest {
    private static final String EARLIER_ID = "orders.e1-00000001";
    private static final String LATER_ID = "orders.e1-00000002";

    /** The size in the backups' specs, which no image exceeds. */
    private static final long DISK_BYTES = 1L << 30;

    /** Its third and last arguments are the output file and QEMU's options. It ends when its standard input is closed. */
    private static final String FAKE_NBDFUSE = """
            #!/bin/bash -e
            trap '' TERM
            case ${!#} in
              *export=backup:%s/*) source_file=earlier.img ;;
              *export=*) source_file=later.img ;;
              *) source_file=${!#} && source_file=${source_file##*file.filename=} ;;
            esac
            cp -r --sparse=always "$source_file" "$3"
            touch "${2#--pidfile=}"
            read -r || rm -r "$3"
            """.formatted(EARLIER_ID);

    /** {@code files} has the change and the path of each file. */
    private record Report(int exitCode, List<String> files, String warnings) {}

    @TempDir
    Path directory;

    @AutoClose
    private FakeCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(directory);
        cluster.north.setHandler("/v1/nodes", _ -> FakeGateway.createNodeList(cluster.north.getUrl()));
        cluster.south.setHandler(
                "/v1/backups/" + EARLIER_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "no copy"));
        cluster.south.setHandler("/v1/backups/" + LATER_ID, _ -> new ApiError(ApiError.Code.UNKNOWN_BACKUP, "no copy"));
        setBackup(EARLIER_ID, "data");
        setBackup(LATER_ID, "data");
        Path program = Files.createDirectory(directory.resolve("bin")).resolve("nbdfuse");
        Files.setPosixFilePermissions(
                Files.writeString(program, FAKE_NBDFUSE), PosixFilePermissions.fromString("rwx------"));
        Files.createDirectory(directory.resolve("root"));
    }

    @Test
    void listsDeletedAndModifiedFiles() throws IOException {
        createExt4Images("for name in a b c; do echo old >$name; done", "-b 4096");
        editLaterImage("zap_block -f /a -p 1 0\nrm /b");

        assertThat(listFiles(listDifferingBlocks()))
                .isEqualTo(new Report(ExitCode.DONE, List.of("modified /a", "deleted /b"), ""));
    }

    /** Every read of a directory fails, as it does for an export whose node has died. */
    @Test
    void failsWhenDiskCannotBeRead() throws IOException {
        ShellScripts.runScript(directory, "mkdir earlier.img later.img; touch {earlier,later}.img/entry");

        Report report = listFiles(List.of(new BackupChanges.Range(0, BLOCK_BYTES)));

        assertThat(report.exitCode()).as("exit code of %s", report).isNotEqualTo(ExitCode.DONE);
    }

    @Test
    void listsFileInSubdirectoryOfXfsWithoutFtype() throws IOException {
        ShellScripts.runScript(directory, """
                create_image() {
                  printf '%s\\n' /dev/null '0 0' 'd--755 0 0' 'srv d--755 0 0' "$2" '$' '$' >prototype
                  truncate -s 300M "$1"
                  mkfs.xfs -q -m crc=0 -n ftype=0 -p prototype "$1"
                }
                echo order >content
                create_image earlier.img ''
                create_image later.img 'orders.db ---644 0 0 content'
                """);

        assertThat(listFiles(listDifferingBlocks()).files()).contains("added /srv/orders.db");
    }

    @Test
    void listsNtfsFileWhoseNameStartsWithDollarSign() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img
                mkntfs -q -F -f earlier.img
                cp earlier.img later.img
                echo rate >content
                ntfscp later.img content '$rates.xlsx'
                ntfscp later.img content rates.xlsx
                """);

        assertThat(listFiles(listDifferingBlocks()).files()).containsExactly("added /$rates.xlsx", "added /rates.xlsx");
    }

    @Test
    void reportsRemovedDisk() throws IOException {
        createExt4Images("echo old >a", "-b 4096");
        setBackup(EARLIER_ID, "data", "archive");

        assertThat(listFiles(List.of())).isEqualTo(new Report(ExitCode.DONE, List.of("deleted /a"), ""));
    }

    @Test
    void distinguishesLatin1Names() throws IOException {
        createExt4Images(
                "for name in $'M\\xfcller' $'M\\xf6ller' $'B\\xe4r' $'B\\xf6r'; do echo old >$name; done", "-b 4096");
        ShellScripts.runScript(directory, "debugfs -w -R $'rm /M\\xfcller' later.img; rm root/*");

        assertThat(listFiles(listDifferingBlocks()).files()).containsExactly("deleted /M\\xfcller");
    }

    @Test
    void reportsDeletionInEncryptedDirectory() throws IOException {
        createExt4Images("mkdir payroll; for name in a b c; do echo old >payroll/$name; done", "-b 4096 -O encrypt");
        editLaterImage("rm /payroll/a");
        // The flags are EXT4_EXTENTS_FL and EXT4_ENCRYPT_FL.
        ShellScripts.runScript(
                directory,
                "for image in *.img; do debugfs -w -R 'set_inode_field /payroll flags 0x80800' $image; done");

        Report report = listFiles(listDifferingBlocks());

        assertThat(report.files()).containsExactly("deleted /payroll/YQ");
        assertIncomplete(report, "the names in /payroll are encrypted");
    }

    @Test
    void omitsUntouchedFilesOfExt4WithSmallBlocks() throws IOException {
        createExt4Images("for name in {a..i}; do echo old >$name; done", "-b 1024");
        editLaterImage("zap_block -f /e -p 1 0");

        assertThat(listFiles(listDifferingBlocks()).files()).containsExactly("modified /e");
    }

    /** After a reseed, the region lists every block as changed. */
    @Test
    void omitsUntouchedFilesWhenRangesAreSuperset() throws IOException {
        createExt4Images("for name in a b c; do echo old >$name; done", "-b 4096");
        editLaterImage("zap_block -f /a -p 1 0");
        var wholeDisk = new BackupChanges.Range(0, Files.size(directory.resolve("later.img")));

        assertThat(listFiles(List.of(wholeDisk)).files()).containsExactly("modified /a");
    }

    @Test
    void comparesContentOfMovedExtentsOnlyUpToFileSize() throws IOException {
        createExt4Images("for name in a b c; do echo old >$name; done", "-b 4096 -O ^extent,^64bit");
        ShellScripts.runScript(directory, """
                echo old | dd of=later.img bs=4096 seek=4000 conv=notrunc
                echo new | dd of=later.img bs=4096 seek=4001 conv=notrunc
                """);
        editLaterImage(
                "set_inode_field /a block[0] 4000\nset_inode_field /b block[0] 4001\nzap_block -f /c -o 9 -l 1 -p 1 0");

        assertThat(listFiles(listDifferingBlocks()).files()).containsExactly("modified /b");
    }

    @Test
    void listsNtfsFileWhoseResidentContentAloneDiffers() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img
                mkntfs -q -F -f earlier.img
                echo amount=100 >content && ntfscp earlier.img content 'a\\b'
                echo other >content && ntfscp earlier.img content kept
                LC_ALL=C sed s/amount=100/amount=900/ earlier.img >later.img
                """);

        assertThat(listFiles(listDifferingBlocks()))
                .isEqualTo(new Report(ExitCode.DONE, List.of("modified /a\\b"), ""));
    }

    @ParameterizedTest
    @ValueSource(strings = {"earlier.img", "later.img"})
    void listsExt4FileWhoseContentDiffersOnlyInJournal(String imageName) throws IOException {
        createExt4Images("for name in a b c; do echo old >$name; done", "-b 4096");
        ShellScripts.runScript(directory, """
                for pair in a:new b:old; do
                  echo "${pair#*:}" >block && truncate -s 4096 block
                  block_number=$(debugfs -R "bmap /${pair%:*} 0" "$1")
                  printf '%s\\n' journal_open "journal_write -b $block_number block" journal_close | debugfs -w -f - "$1"
                done
                """, imageName);

        assertThat(listFiles(listDifferingBlocks())).isEqualTo(new Report(ExitCode.DONE, List.of("modified /a"), ""));
    }

    @Test
    void listsNtfsFilesWhoseAlternateStreamsAloneDiffer() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img
                mkntfs -q -F -f earlier.img
                add_file() {
                  echo main >content && ntfscp earlier.img content "$1"
                  echo "$2" >content && truncate -s "$3" content && ntfscp -N stream earlier.img content "$1"
                }
                add_file resident amount=100 20
                add_file large amount=100 9000
                add_file kept other 9000
                LC_ALL=C sed s/amount=100/amount=900/g earlier.img >later.img
                """);

        assertThat(listFiles(listDifferingBlocks()))
                .isEqualTo(new Report(ExitCode.DONE, List.of("modified /large", "modified /resident"), ""));
    }

    /** The Sleuth Kit omits all data of a file with a hole that is larger than the volume. */
    @ParameterizedTest
    @ValueSource(strings = {"4M", "1200M"})
    void listsNtfsFileWhoseContentDiffersOnlyAfterLargeHole(String volumeSize) throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s "$1" earlier.img
                mkntfs -q -F -f -c 4096 earlier.img
                yes | head -c 8192 >content
                for name in kept sparse; do
                  ntfscp earlier.img content $name
                  ntfsfallocate -o $((1100 << 20)) -l 8192 earlier.img $name
                  # ntfsfallocate leaves the initialized size, which follows the allocated and the data size, at 8192.
                  size='\\x00\\x20\\xc0\\x44\\x00\\x00\\x00\\x00'
                  offset=$(head -c 1M earlier.img | LC_ALL=C grep -obUaP "$size$size\\K\\x00\\x20\\x00{6}" | cut -d: -f1)
                  printf "$size" | dd of=earlier.img bs=1 seek="$offset" conv=notrunc
                done
                cp --sparse=always earlier.img later.img
                cluster=$(ntfsinfo -v -F sparse earlier.img | awk '$1 == "0x44c00" {print $2}')
                echo new | dd of=later.img bs=4096 seek=$((cluster)) conv=notrunc
                echo $((cluster * 4096)) >offset
                """, volumeSize);
        long offset =
                Long.parseLong(Files.readString(directory.resolve("offset")).strip());

        assertThat(listFiles(List.of(new BackupChanges.Range(offset, BLOCK_BYTES))))
                .isEqualTo(new Report(ExitCode.DONE, List.of("modified /sparse"), ""));
    }

    @Test
    void failsWhenJournalCanHoldFastCommits() throws IOException {
        createExt4Images("echo old >a", "-b 4096 -O fast_commit");
        editLaterImage("feature needs_recovery");

        assertIncomplete(listFiles(listDifferingBlocks()), "fast commits");
    }

    /** Only a kernel writes XFS transactions, so a fake xfs_logprint prints them. */
    @Test
    void failsWhenXfsJournalHoldsMoreThanSuperblocks() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 300M earlier.img
                mkfs.xfs -q earlier.img
                cp --sparse=always earlier.img later.img
                xfs_db -x -c 'label later' later.img
                printf '%s\\n' '#!/bin/sh' 'cat transactions' >bin/xfs_logprint
                chmod +x bin/xfs_logprint
                printf '%s\\n' '    log tail: 8 head: 12 state: <DIRTY>' 'BUF: cnt:2 total:2 a:0x1 len:24' \\
                  '  BUF:  #regs:2   start blkno:0x0   len:1   bmap size:1' '  SUPER Block Buffer:' >transactions
                """);
        var superblock = List.of(new BackupChanges.Range(0, BLOCK_BYTES));
        assertThat(listFiles(superblock)).isEqualTo(new Report(ExitCode.DONE, List.of(), ""));

        ShellScripts.runScript(directory, "echo 'INO: cnt:3 total:3 a:0x2 len:56' >>transactions");

        assertIncomplete(listFiles(superblock), "the xfs journal holds changes");
    }

    @Test
    void failsWhenDirectoryBlockIsDamaged() throws IOException {
        createExt4Images("mkdir d; touch d/file-{1..200}", "-b 1024");
        editLaterImage("zap_block -f /d 2");

        assertIncomplete(listFiles(listDifferingBlocks()), "debugfs reported an error");
    }

    @Test
    void failsWhenEarlierContentIsUnknown() throws IOException {
        createExt4Images("echo old >a", "-b 4096");
        ShellScripts.runScript(directory, "yes | head -c 16M >earlier.img");

        Report report = listFiles(listDifferingBlocks());

        assertThat(report.files()).containsExactly("added /a");
        assertIncomplete(report, "in the earlier snapshot it holds no known file system");
    }

    @ParameterizedTest
    @ValueSource(strings = {"mke2fs -q -t ext4", "mkfs.xfs -q", "mkntfs -q -F -f"})
    void failsWhenBytesBeyondEndOfFileSystemDiffer(String formatCommand) throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 300M earlier.img
                $1 earlier.img
                truncate -s 301M earlier.img
                cp earlier.img later.img
                echo order | dd of=later.img bs=1M seek=300 conv=notrunc status=none
                """, formatCommand);

        assertIncomplete(
                listFiles(List.of(new BackupChanges.Range(300 << 20, BLOCK_BYTES))),
                "beyond the end of the file system");
    }

    @Test
    void failsWhenBytesBeyondEndOfShrunkFileSystemDiffer() throws IOException {
        ShellScripts.runScript(directory, """
                mke2fs -q -t ext4 earlier.img 32M
                cp earlier.img later.img
                resize2fs -f later.img 16M
                truncate -s 32M later.img
                echo order | dd of=later.img bs=1M seek=20 conv=notrunc status=none
                """);

        assertIncomplete(listFiles(listDifferingBlocks()), "beyond the end of the file system");
    }

    @Test
    void listsFilesOfGrownNtfsWithItsMovedBackupBootSector() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img
                mkntfs -q -F -f earlier.img
                truncate -s 8M earlier.img
                cp earlier.img later.img
                echo order >content && ntfscp later.img content plain
                ntfsresize -f -f later.img && ntfsfix -d later.img
                """);

        assertThat(listFiles(listDifferingBlocks())).isEqualTo(new Report(ExitCode.DONE, List.of("added /plain"), ""));
    }

    @Test
    void listsFilesOfNewNtfsWithItsBackupBootSector() throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img later.img
                mkntfs -q -F -f later.img
                echo order >content && ntfscp later.img content plain
                """);

        assertThat(listFiles(listDifferingBlocks())).isEqualTo(new Report(ExitCode.DONE, List.of("added /plain"), ""));
    }

    @Test
    void listsFilesOfNewFileSystemOnUnusedDisk() throws IOException {
        createExt4Images("echo old >a", "-b 4096");
        ShellScripts.runScript(directory, "rm earlier.img; truncate -s 16M earlier.img");

        assertThat(listFiles(listDifferingBlocks())).isEqualTo(new Report(ExitCode.DONE, List.of("added /a"), ""));
    }

    @Test
    void acceptsNewSwapOnlyOnUnusedDisk() throws IOException {
        ShellScripts.runScript(directory, "truncate -s 16M earlier.img later.img; mkswap -q later.img");
        assertThat(listFiles(listDifferingBlocks())).isEqualTo(new Report(ExitCode.DONE, List.of(), ""));

        ShellScripts.runScript(directory, "mke2fs -q -t ext4 earlier.img");

        assertIncomplete(listFiles(listDifferingBlocks()), "it holds swap");
    }

    /** Creating NTFS directories needs a mount, so a fake fiwalk renames {@code $Extend} in the real one's output. */
    @ParameterizedTest
    @CsvSource({"129, 1", "21, 200"})
    void failsWhenNtfsDirectoryExceedsLimitsOfFiwalk(int depth, int nameLength) throws IOException {
        ShellScripts.runScript(directory, """
                truncate -s 4M earlier.img
                mkntfs -q -F -f earlier.img
                cp earlier.img later.img
                echo order >content && ntfscp later.img content plain
                printf '%s\\n' '#!/bin/sh' "$(command -v fiwalk)"' "$@" | '"sed 's,>.Extend<,>$1<,'" >bin/fiwalk
                chmod +x bin/fiwalk
                """, String.join("/", Collections.nCopies(depth, "d".repeat(nameLength))));

        assertIncomplete(listFiles(listDifferingBlocks()), "fiwalk cannot read the directory /d");
    }

    private static void assertIncomplete(Report report, String expectedWarning) {
        assertThat(report.warnings()).contains(expectedWarning);
        assertThat(report.exitCode()).isEqualTo(ExitCode.ERROR);
    }

    /** Creates two equal images with the files that {@code script} writes. */
    private void createExt4Images(String script, String mke2fsOptions) throws IOException {
        ShellScripts.runScript(
                directory,
                "(cd root; %s)\nmke2fs -q -t ext4 %s -d root earlier.img 16M\ncp earlier.img later.img"
                        .formatted(script, mke2fsOptions));
    }

    private void editLaterImage(String debugfsCommands) throws IOException {
        ShellScripts.runScript(directory, "debugfs -w -f - later.img <<<\"$1\"", debugfsCommands);
    }

    private void setBackup(String backupId, String... diskNames) {
        ObjectNode backup = Json.MAPPER.valueToTree(ApiSamples.createBackup(backupId, "north"));
        var disks = backup.withObject("/spec/servers/0").putArray("disks");
        for (String diskName : diskNames) {
            disks.addObject().put("name", diskName).put("size_bytes", DISK_BYTES);
        }
        cluster.north.setHandler("/v1/backups/" + backupId, _ -> backup);
    }

    private List<BackupChanges.Range> listDifferingBlocks() throws IOException {
        List<BackupChanges.Range> ranges = new ArrayList<>();
        long sizeBytes = Files.size(directory.resolve("later.img"));
        try (InputStream earlier = Files.newInputStream(directory.resolve("earlier.img"));
                InputStream later = Files.newInputStream(directory.resolve("later.img"))) {
            for (long offset = 0; offset < sizeBytes; offset += BLOCK_BYTES) {
                if (!Arrays.equals(earlier.readNBytes(BLOCK_BYTES), later.readNBytes(BLOCK_BYTES))) {
                    ranges.add(new BackupChanges.Range(offset, BLOCK_BYTES));
                }
            }
        }
        return ranges;
    }

    private Report listFiles(List<BackupChanges.Range> ranges) throws IOException {
        cluster.north.setHandler(
                "/v1/backups/%s/disks/data/changes".formatted(LATER_ID), _ -> new BackupChanges(ranges, DISK_BYTES));
        String exitCode = ShellScripts.runScript(
                directory,
                "PATH=$PWD/bin:$PATH \"$@\" >report.json 2>warnings && echo 0 || echo $?",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--config",
                "client.yaml",
                "backup",
                "changes",
                LATER_ID,
                "--files",
                "--since",
                EARLIER_ID,
                "--json");
        JsonNode result =
                Json.MAPPER.readTree(directory.resolve("report.json").toFile()).requiredAt("/results/0");
        List<String> files = result.findParents("path").stream()
                .map(file -> file.required("change").asText() + " "
                        + file.required("path").asText())
                .toList();
        String warnings = String.join(
                "\n",
                Files.readAllLines(directory.resolve("warnings")).stream()
                        .filter(line -> line.startsWith("warning"))
                        .toList());
        return new Report(Integer.parseInt(exitCode.strip()), files, warnings);
    }
}
