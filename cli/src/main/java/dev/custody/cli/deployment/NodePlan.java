package dev.custody.cli.deployment;

import static java.util.Objects.requireNonNullElse;

import dev.custody.config.InvalidFileException;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.model.Addresses;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * One node's validated configuration, not yet written.
 *
 * @param keys the content of its file, which leaves out the defaults and keeps paths relative
 */
record NodePlan(String host, Map<String, Object> keys, NodeConfiguration configuration) {
    static final String TOKENS_FILE_NAME = "tokens.yaml";

    private static final int API_PORT = 7100;
    private static final int NODE_PORT = 7101;
    private static final int LINK_PORT = 7102;
    private static final int NBD_PORT = 10809;

    /** Throws {@link IllegalArgumentException} if the node would refuse its configuration. */
    static NodePlan planNode(
            DeploymentFile deployment, String regionName, List<ZooKeeperMember> members, DeploymentFile.Node node)
            throws IOException {
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("name", node.name());
        keys.put("region", regionName);
        if (node.rack() != null) {
            keys.put("rack", node.rack());
        }
        keys.put("data_directory", "/var/lib/custody");
        keys.put("tokens_file", TOKENS_FILE_NAME);
        keys.put("tls_directory", ".");
        keys.put("bind_host", node.host());
        keys.put("advertised_host", node.host());
        keys.put("api_port", API_PORT);
        keys.put("nbd_port", NBD_PORT);
        keys.put("node_port", NODE_PORT);
        keys.put("link_port", LINK_PORT);
        keys.put("zookeeper_members", members);
        keys.putAll(requireNonNullElse(deployment.settings(), Map.of()));
        keys.putAll(requireNonNullElse(node.settings(), Map.of()));
        NodeConfiguration configuration = validateKeys(keys);
        if (!configuration.name().equals(node.name()) || !configuration.region().equals(regionName)) {
            throw new IllegalArgumentException("settings must not set name or region");
        }
        return new NodePlan(node.host(), keys, configuration);
    }

    String formatApiAddress() {
        return Addresses.formatAddress(host, configuration.apiPort());
    }

    /** Applies the node's own checks, which read a file. */
    private static NodeConfiguration validateKeys(Map<String, Object> keys) throws IOException {
        Path file = Files.createTempFile("custody-node-", ".yaml");
        try {
            YamlFiles.write(file, keys);
            return NodeConfiguration.load(file);
        } catch (InvalidFileException exception) {
            String problem = String.valueOf(exception.getMessage())
                    .replaceFirst(Pattern.quote(file.toString()) + "[:0-9]* ", "");
            throw new IllegalArgumentException(problem, exception);
        } finally {
            Files.delete(file);
        }
    }
}
