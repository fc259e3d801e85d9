package dev.custody.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.check.history.Event.FinalImage;
import dev.custody.lab.check.history.HistoryFile;
import dev.custody.lab.check.verification.HistoryChecker;
import dev.custody.lab.harness.CommandOutput;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code custody check record} on a cluster that it did not start. */
class RecordIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void recordsVerifiableHistoryAndRefusesToReuseItsGroups() throws IOException {
        Path historyFile = cluster.getWorkingDirectory().resolve("history.jsonl");

        cluster.runCustody("check", "record", "--groups=2", "--duration=10s", "--history=" + historyFile)
                .assertSuccess();

        assertThat(HistoryChecker.selectEvents(HistoryFile.readEvents(historyFile), FinalImage.class))
                .hasSize(4);
        CommandOutput.runCustody("check", "verify", historyFile.toString()).assertSuccess();
        CommandOutput repeated = cluster.runCustody("check", "record", "--history=" + historyFile + ".2");
        assertThat(repeated.exitCode()).isNotZero();
        assertThat(repeated.stderr()).contains("choose another seed");
    }
}
