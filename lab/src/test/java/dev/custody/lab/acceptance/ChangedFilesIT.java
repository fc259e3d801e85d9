package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.Json;
import dev.custody.cli.ExitCode;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** It is skipped where FUSE is not permitted. */
class ChangedFilesIT {
    /** Defines {@code write_image FILE URL OFFSET}, which writes the 4 KiB blocks that have changed since its last call. */
    private static final String FUNCTIONS = """
            write_image() {
              truncate --reference="$1" "$1.old"
              /usr/bin/python3 -m nbd -u "$2" -c "
            old, new = open('$1.old', 'rb'), open('$1', 'rb')
            while block := new.read(4096):
                if block != old.read(4096):
                    h.pwrite(block, $3 + new.tell() - len(block))
            h.shutdown()"
              cp --sparse=always "$1" "$1.old"
            }
            """;

    private static final String CREATE_IMAGES = """
            yes one | head -c 40960 >one
            yes two | head -c 40960 >two
            mkdir -p tree/directory
            for name in kept removed directory/overwritten renamed; do cp one "tree/$name"; done
            mke2fs -q -t ext4 -b 4096 -d tree ext4 32M
            truncate -s 16M ntfs && mkntfs -FqQ ntfs && ntfscp ntfs one kept && ntfscp ntfs one overwritten
            truncate -s 512M table && printf '%s\\n' 'label: gpt' 1M,32M 33M,16M 49M,1M | sfdisk -q table
            cp one unknown
            printf '%s\\n' boot '0 0' 'd--755 0 0' 'kept ---644 0 0 one' 'directory d--755 0 0' 'overwritten ---644 0 0 one' '$' '$' >prototype
            mkfs.xfs -q -p prototype -d file,size=300m,name=xfs
            """;

    private static final String CHANGE_IMAGES = """
            dd if=two of=ext4 bs=4096 count=1 conv=notrunc seek="$(debugfs -R 'bmap directory/overwritten 3' ext4)"
            printf 'write two "\\303\\251 \\033"\\nln renamed directory/new-name\\nunlink renamed\\n' | debugfs -w -f - ext4
            # This deletion is only in the journal.
            cp ext4 later && debugfs -w -R 'unlink removed' later
            block=$(debugfs -R 'bmap / 0' later)
            dd if=later of=block bs=4096 count=1 skip="$block"
            printf '%s\\n' journal_open "journal_write -b $block block" journal_close | debugfs -w -f - ext4

            ntfscp ntfs two overwritten && ntfscp ntfs two added
            xfs_db -x -c 'path /directory/overwritten' -c 'dblock 2' -c 'write fill 7' -f xfs
            """;

    private static final String WRITE_IMAGES = """
            write_image table "$SYSTEM_URL" 0
            write_image ext4 "$SYSTEM_URL" '(1 << 20)'
            write_image ntfs "$SYSTEM_URL" '(33 << 20)'
            write_image unknown "$SYSTEM_URL" '(49 << 20)'
            write_image xfs "$DATA_URL" 0
            """;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void namesTheFilesThatTheLosingSideChanged() throws Exception {
        assumeTrue(Files.isWritable(Path.of("/dev/fuse")));
        var operator = new Operator(cluster, "files");
        cluster.createGroup("files", NORTH, "512MiB", "system", "data");
        runScript(CREATE_IMAGES);
        operator.waitFor("mirrored");
        String earlierId = createPoint();
        operator.cutLink();
        runScript(CHANGE_IMAGES);
        assertThat(cluster.runCustody("backup", "changes", createPoint(), "--since", earlierId, "--files")
                        .assertSuccess()
                        .stdout())
                .contains("8 changed files");
        operator.takeOver(SOUTH);
        runScript("cp two unknown\n");
        operator.healLink(NORTH);
        String backupId = operator.resyncGroup(NORTH);

        CommandOutput json = cluster.runCustody("backup", "changes", backupId, "--files", "--json")
                .assertExitCode(ExitCode.ERROR);
        JsonNode disks = Json.MAPPER.readTree(json.stdout()).requiredAt("/results/0/disks");

        assertThat(disks.findValuesAsText("type")).containsExactly("ext4", "ntfs", "", "xfs");
        assertThat(listFiles(disks.requiredAt("/0/volumes/0")))
                .containsExactly(
                        "added /directory/new-name 0",
                        "modified /directory/overwritten 4096",
                        "deleted /removed 0",
                        "deleted /renamed 0",
                        "added /é \033 40960");
        assertThat(listFiles(disks.requiredAt("/0/volumes/1")))
                .containsExactly("added /added 40960", "modified /overwritten 40960");
        assertThat(disks.requiredAt("/0/volumes/2/ranges"))
                .hasToString("[{\"offset_bytes\":%d,\"length_bytes\":40960}]".formatted(49 << 20));
        assertThat(listFiles(disks.requiredAt("/1/volumes/0"))).containsExactly("modified /directory/overwritten 4096");

        CommandOutput text =
                cluster.runCustody("backup", "changes", backupId, "--files").assertExitCode(ExitCode.ERROR);
        assertThat(text.stdout()).contains("8 changed files").doesNotContain("\033");
        assertThat(text.stderr().lines().filter(line -> line.startsWith("warning")))
                .singleElement()
                .asString()
                .contains("partition 3: it holds no known file system");
    }

    private String createPoint() throws IOException {
        return cluster.runCustodyJson("backup", "create", "files")
                .requiredAt("/results/0/backup_id")
                .asText();
    }

    private void runScript(String script) throws IOException, InterruptedException {
        cluster.runProgram(
                        "env",
                        "--chdir=" + cluster.getWorkingDirectory(),
                        "SYSTEM_URL=" + cluster.getExportUrl(NORTH, "files/system"),
                        "DATA_URL=" + cluster.getExportUrl(NORTH, "files/data"),
                        "bash",
                        "-ec",
                        FUNCTIONS + script + WRITE_IMAGES)
                .assertSuccess();
    }

    private static List<String> listFiles(JsonNode volume) {
        return volume.required("files")
                .valueStream()
                .map(file -> "%s %s %s"
                        .formatted(file.get("change").asText(), file.get("path").asText(), file.get("written_bytes")))
                .toList();
    }
}
