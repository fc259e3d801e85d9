package dev.custody.lab.control;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.custody.config.YamlFiles;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The nodes resolve host names from a file, which stands for DNS. */
class MemberAddressIT {
    private static final String HOST_NAME = "member.test";
    private static final String[] NODE_NAMES = {"north-1", "north-2", "north-3"};

    @TempDir
    static Path directory;

    private final Path hostsFile = directory.resolve("hosts");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withNodeJvmOptions(
            List.of("-Djdk.net.hosts.file=" + hostsFile, "-Dsun.net.inetaddr.ttl=1")));

    private final NorthRegion north = new NorthRegion(cluster, 2);

    /** The first member is replaced, because the others must dial its election port. */
    @Test
    void replacementAtNewAddressJoinsQuorumOfRunningMembers() throws IOException {
        String replacedName = "north-1";
        north.createGroups();
        north.writeDisks("north-2", 1);
        Files.writeString(hostsFile, "127.0.0.2 " + HOST_NAME);
        restartWithHostName(replacedName);
        north.awaitSettledReplicas(_ -> true);
        north.assertDisksHold("north-2", 1);

        north.killNodes(replacedName);
        north.detachDisk(replacedName);
        Files.writeString(hostsFile, "127.0.0.1 " + HOST_NAME);
        north.startNodes(replacedName);
        north.writeDisks(replacedName, 2);
        north.awaitSettledReplicas(_ -> true);
        north.killNodes("north-2");

        // Removing north-2 from the in-sync sets takes a quorum that includes the replacement.
        north.assertDisksHold(replacedName, 2);
        north.writeDisks(replacedName, 3);
        north.assertDisksHold(replacedName, 3);
    }

    private void restartWithHostName(String memberName) throws IOException {
        north.killNodes(NODE_NAMES);
        for (String nodeName : NODE_NAMES) {
            Path file = cluster.getLocalCluster().getLayout().getConfigurationFile(nodeName);
            var configuration = (ObjectNode) YamlFiles.convertToTree(NodeConfiguration.load(file));
            configuration
                    .required("zookeeper_members")
                    .valueStream()
                    .filter(member -> member.required("name").asText().equals(memberName))
                    .forEach(member -> ((ObjectNode) member).put("host", HOST_NAME));
            if (nodeName.equals(memberName)) {
                configuration.put("bind_host", HOST_NAME).put("advertised_host", HOST_NAME);
            }
            YamlFiles.write(file, configuration);
        }
        // While a node is paused, a start does not wait for the region's API at 127.0.0.1.
        north.startNodes(memberName);
        cluster.getLocalCluster().pauseNode(memberName);
        north.startNodes(NODE_NAMES);
        cluster.getLocalCluster().resumeNode(memberName);
    }
}
