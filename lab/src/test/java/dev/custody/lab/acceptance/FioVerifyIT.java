package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The incident with fio, whose blocks carry their own offset, checksum and side. */
class FioVerifyIT {
    private static final String EXPORT_NAME = "fio/disk";

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Operator operator = new Operator(cluster, "fio");

    @Test
    void verifiesLiveDisksBackupAndNewStandby() throws Exception {
        cluster.createGroup("fio", NORTH, "1GiB", "disk");
        runFio(NORTH, EXPORT_NAME, "--verify=crc32c", "--do_verify=1").assertSuccess();
        operator.waitFor("mirrored");

        operator.splitGroup(SOUTH);
        runFio(SOUTH, EXPORT_NAME, "--verify=crc32c", "--verify_only").assertSuccess();
        runFio(NORTH, EXPORT_NAME, formatPattern(NORTH), "--do_verify=1").assertSuccess();
        // fio sends no DISC, so south may still list its runs in north.
        runFio(SOUTH, EXPORT_NAME + "@2", formatPattern(SOUTH), "--do_verify=1").assertSuccess();
        String backupExport = "backup:" + operator.resyncGroup(NORTH) + "/disk";

        runFio(NORTH, backupExport, formatPattern(NORTH), "--verify_only").assertSuccess();
        operator.activateStandby(NORTH);
        runFio(NORTH, EXPORT_NAME, formatPattern(SOUTH), "--verify_only").assertSuccess();
        // The verification can fail: the standby no longer holds its own side.
        runFio(NORTH, EXPORT_NAME, formatPattern(NORTH), "--verify_only").assertExitCode(1);
    }

    private static String formatPattern(String region) {
        return "--verify_pattern=\"" + region + "\"%o";
    }

    /** The seed is fixed, so every run visits the same ranges. */
    private CommandOutput runFio(String region, String exportName, String verification, String mode) throws Exception {
        return cluster.runProgram(
                "fio",
                "--name=verify",
                "--ioengine=nbd",
                "--uri=" + cluster.getExportUrl(region, exportName),
                "--rw=randwrite",
                "--bsrange=512-128k",
                "--size=64m",
                "--iodepth=16",
                "--randseed=1",
                "--verify_fatal=1",
                "--verify_state_save=0",
                verification,
                mode);
    }
}
