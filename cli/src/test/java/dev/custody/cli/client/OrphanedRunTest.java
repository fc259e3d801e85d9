package dev.custody.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.ShellScripts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanedRunTest {
    private static final String BACKUP_ID = "orders.e1-00000001";

    /** The first run fails and leaves a child, which prints once the FIFO {@code resume} is written. */
    private static final String COMMAND = """
            cd "$0"
            if [[ -e has_run ]]; then
              echo 'current row'
            else
              touch has_run
              (read -r <resume; echo 'row of the earlier run'; echo >finished) &
              exit 1
            fi
            """;

    @TempDir
    Path directory;

    @Test
    void storesOnlyOutputOfSuccessfulRun() throws IOException {
        ShellScripts.runScript(directory, "mkfifo resume finished");
        var runner = BackupProcessRunner.openDirectory(directory, List.of("bash", "-c", COMMAND, directory.toString()));
        try {
            runner.runProcess(BACKUP_ID, Map.of());
            throw new IllegalStateException("the first run has succeeded, expected exit_code=1");
        } catch (IOException _) {
            runner.runProcess(BACKUP_ID, Map.of());
        } finally {
            ShellScripts.runScript(directory, "timeout 60 bash -c 'echo >resume; read -r <finished'");
        }

        assertThat(directory.resolve(BACKUP_ID + ".out")).hasContent("current row");
    }

    @Test
    void distrustsResultThatDiffersFromItsDigest() throws IOException {
        var runner = BackupProcessRunner.openDirectory(directory, List.of("echo", "row"));
        runner.runProcess(BACKUP_ID, Map.of());
        ShellScripts.runScript(directory, "sha256sum --check *.sha256");
        assertThat(runner.hasSucceeded(BACKUP_ID)).isTrue();

        ShellScripts.runScript(directory, "truncate -s 2 $1.out", BACKUP_ID);

        assertThat(runner.hasSucceeded(BACKUP_ID)).isFalse();
        runner.renameUnverifiedResult(BACKUP_ID, _ -> {});
        assertThat(directory.resolve(BACKUP_ID + ".out")).doesNotExist();
        assertThat(ShellScripts.runScript(directory, "cat *.unverified")).isEqualTo("ro");
    }

    @Test
    void storesOutputThatBackgroundProcessPrintsAfterExit() throws IOException {
        String script = "(while kill -0 $$; do sleep 0.01; done; sleep 0.2; echo row) &";

        BackupProcessRunner.openDirectory(directory, List.of("bash", "-c", script))
                .runProcess(BACKUP_ID, Map.of());

        assertThat(directory.resolve(BACKUP_ID + ".out")).hasContent("row");
    }
}
