package dev.custody.lab.harness;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.link.LinkControl;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.ScopedCluster;
import dev.custody.security.NbdUrls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives each test a new local cluster in a temporary directory, and always stops it. After a failure the logs stay, and
 * their path is printed. Declare it as {@code @RegisterExtension final TestCluster cluster = new TestCluster();}.
 */
public final class TestCluster implements BeforeEachCallback, AfterEachCallback {
    private final ClusterOptions options;
    private ScopedCluster scope;

    public TestCluster() {
        this(ClusterOptions.DEFAULT);
    }

    public TestCluster(ClusterOptions options) {
        this.options = options;
    }

    @Override
    public void beforeEach(ExtensionContext context) throws IOException {
        scope = ScopedCluster.start(null, options);
        Files.createDirectories(getWorkingDirectory());
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        if (scope == null) {
            return;
        }
        if (context.getExecutionException().isPresent()) {
            keepLogs(context);
        }
        scope.close();
        scope = null;
    }

    void keepLogs(ExtensionContext failedTest) {
        System.err.printf("%s failed; its cluster's logs are in %s%n", failedTest.getDisplayName(), scope.keepLogs());
    }

    public LocalCluster getLocalCluster() {
        return scope.getCluster();
    }

    public LinkControl connectLink() throws IOException {
        return getLocalCluster().connectLink();
    }

    /** Returns a directory for the test's own files. It is deleted with the nodes' data, also after a failure. */
    public Path getWorkingDirectory() {
        return getLocalCluster().getLayout().getDataRootDirectory().resolve("test");
    }

    /** Runs {@code custody} against this cluster: it adds {@code --config} or {@code --dir}. */
    public CommandOutput runCustody(String... arguments) {
        var layout = getLocalCluster().getLayout();
        return CommandOutput.runCustody(appendArguments(
                arguments,
                switch (arguments[0]) {
                    case "local" -> "--dir=" + layout.directory();
                    case "credentials" -> "--dir=" + layout.getCredentials().path();
                    default -> "--config=" + layout.getClientConfigurationFile();
                }));
    }

    /** Runs {@code custody} with {@code --json}, asserts that it succeeds, and returns the document. */
    public JsonNode runCustodyJson(String... arguments) throws IOException {
        return runCustody(appendArguments(arguments, "--json")).assertSuccess().parseJson();
    }

    /** Runs an external program in {@link #getWorkingDirectory}. */
    public CommandOutput runProgram(String... command) throws IOException, InterruptedException {
        return CommandOutput.runProgram(getWorkingDirectory(), command);
    }

    public Path writeGroupFile(String yaml) throws IOException {
        return Files.writeString(Files.createTempFile(getWorkingDirectory(), "groups-", ".yaml"), yaml);
    }

    /** Creates a group with one unmanaged server that has {@code diskNames}, and waits until it is protected. */
    public void createGroup(String groupName, String activeRegion, String diskSize, String... diskNames)
            throws IOException {
        List<String> disks = new ArrayList<>();
        for (String diskName : diskNames) {
            disks.add("{name: %s, size: %s}".formatted(diskName, diskSize));
        }
        Path file = writeGroupFile("groups: [{name: %s, active_region: %s, servers: [{name: server, disks: %s}]}]"
                .formatted(groupName, activeRegion, disks));
        runCustody("group", "apply", "-f", file.toString()).assertSuccess();
        runCustody("group", "wait", groupName, "--for", "protected").assertSuccess();
    }

    /** Returns the group's entry in {@code group list}. */
    public JsonNode getGroupStatus(String groupName) throws IOException {
        return runCustodyJson("group", "list", groupName).required("groups").required(0);
    }

    /** Waits until both regions store the backups of all the stand-downs that {@code selection} selects. */
    public void awaitBackupCopies(String selection) {
        Operator.awaitCondition("both regions store the backups of " + selection)
                .until(() -> runCustodyJson("backup", "list", selection)
                        .required("backups")
                        .valueStream()
                        .filter(backup -> backup.required("cause").asText().equals("stand_down"))
                        .allMatch(backup -> backup.required("copies").size() == 2));
    }

    /** Returns the {@code nbd://} URL of an export on the region's first node, for external programs. */
    public String getExportUrl(String region, String exportName) {
        return NbdUrls.formatExportUrl(getNbdServer(region), exportName);
    }

    public NbdClient connectExport(String region, String exportName) throws IOException {
        return NbdClient.connect(getNbdServer(region), exportName);
    }

    private URI getNbdServer(String region) {
        return getLocalCluster().listNodes(region).getFirst().nbdUrl();
    }

    private static String[] appendArguments(String[] arguments, String... extraArguments) {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        int endOfOptions = allArguments.contains("--") ? allArguments.indexOf("--") : arguments.length;
        allArguments.addAll(endOfOptions, List.of(extraArguments));
        return allArguments.toArray(String[]::new);
    }
}
