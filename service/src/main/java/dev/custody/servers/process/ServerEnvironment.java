package dev.custody.servers.process;

import dev.custody.group.primary.Hooks;
import dev.custody.model.DiskSpec;
import dev.custody.model.Names;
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

    /** A probe gets neither the instance's ID nor its disks, which would make it a part of the server. */
    static Map<String, String> createProbeVariables(ServerInstance instance, ServerSpec server, String region) {
        Map<String, String> variables = createGroupVariables(instance.groupName(), region, instance.epoch());
        variables.put(SERVER, instance.serverName());
        variables.putAll(server.mapParametersToVariables());
        return variables;
    }

    static Map<String, String> createHookVariables(Hooks.Event event, String region) {
        Map<String, String> variables = createGroupVariables(event.groupName(), region, event.epoch());
        variables.put("CUSTODY_REQUEST_ID", Names.removeJobNumber(event.requestId()));
        List<Map.Entry<String, String>> servers = List.copyOf(event.hosts().entrySet());
        variables.put("CUSTODY_SERVER_COUNT", Integer.toString(servers.size()));
        for (int serverIndex = 0; serverIndex < servers.size(); serverIndex++) {
            variables.put(
                    "CUSTODY_SERVER_" + serverIndex + "_NAME",
                    servers.get(serverIndex).getKey());
            variables.put(
                    "CUSTODY_SERVER_" + serverIndex + "_HOST",
                    servers.get(serverIndex).getValue());
        }
        return variables;
    }

    static Map<String, String> createVariables(ServerInstance instance, ServerSpec server, String region, URI gateway) {
        Map<String, String> variables = createProbeVariables(instance, server, region);
        variables.put(INSTANCE_ID, instance.instanceId().toString());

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
        return variables;
    }

    private static Map<String, String> createGroupVariables(String groupName, String region, long epoch) {
        Map<String, String> variables = new TreeMap<>();
        variables.put(GROUP, groupName);
        variables.put(REGION, region);
        variables.put(EPOCH, Long.toString(epoch));
        variables.put("CUSTODY_DRILL", Boolean.toString(Names.isDrillName(groupName)));
        return variables;
    }
}
