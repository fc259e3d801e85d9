package dev.custody.servers.process;

import dev.custody.model.DiskSpec;
import dev.custody.model.ServerSpec;
import dev.custody.security.NbdUrls;
import dev.custody.servers.ServerInstance;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The environment variables through which a managed process learns its identity, disks and parameters. */
public final class ServerEnvironment {
    public static final String GROUP = "CUSTODY_GROUP";
    public static final String SERVER = "CUSTODY_SERVER";
    public static final String REGION = "CUSTODY_REGION";
    public static final String EPOCH = "CUSTODY_EPOCH";
    static final String PREFIX = "CUSTODY_";
    static final String INSTANCE_ID = "CUSTODY_INSTANCE_ID";

    private ServerEnvironment() {}

    public static String getDiskUrlVariable(int diskIndex) {
        return "CUSTODY_DISK_" + diskIndex + "_URL";
    }

    static Map<String, String> createVariables(
            ServerInstance instance, ServerSpec server, String region, String gatewayUrl) {
        Map<String, String> variables = new TreeMap<>();
        variables.put(GROUP, instance.groupName());
        variables.put(SERVER, instance.serverName());
        variables.put(REGION, region);
        variables.put(EPOCH, Long.toString(instance.epoch()));
        variables.put(INSTANCE_ID, instance.instanceId().toString());
        URI gateway = URI.create(gatewayUrl);
        Path tlsDirectory = NbdUrls.findTlsDirectory(gateway);
        if (tlsDirectory != null) {
            variables.put("CUSTODY_TLS_DIRECTORY", tlsDirectory.toString());
        }
        List<DiskSpec> disks = server.disks();
        variables.put("CUSTODY_DISK_COUNT", Integer.toString(disks.size()));
        for (int diskIndex = 0; diskIndex < disks.size(); diskIndex++) {
            String diskName = disks.get(diskIndex).name();
            variables.put("CUSTODY_DISK_" + diskIndex + "_NAME", diskName);
            variables.put(
                    getDiskUrlVariable(diskIndex),
                    NbdUrls.formatExportUrl(gateway, instance.formatExportName(diskName)));
        }
        variables.putAll(server.mapParametersToVariables());
        return variables;
    }
}
