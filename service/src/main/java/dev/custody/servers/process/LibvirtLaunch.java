package dev.custody.servers.process;

import dev.custody.model.MachineSpec;
import dev.custody.model.ServerSpec;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The start of one instance as a transient libvirt domain. libvirt 9.0 cannot make QEMU reconnect, so the disks are QEMU
 * arguments. The machine also gets the driver's own monitor, and is then controlled like any other.
 */
record LibvirtLaunch(LibvirtTemplate template, ServerInstance instance, QemuMonitor monitor) {
    private static final String DOMAIN_FILE = "domain.xml";

    /** QEMU holds this FIFO open, so a reader of it ends when QEMU exits, even while libvirt's daemon is down. */
    private static final String LIVENESS_FILE = "liveness";

    private static final String GATEWAY_LINK = "nbd.sock";

    /**
     * The lock keeps systemd-tmpfiles from deleting the gateway's link, through which QEMU reconnects months later. libvirt
     * removes the previous instance's domain only some time after its process has exited.
     */
    private static final String SCRIPT = """
            name=$1 domain=$2 fifo=$3 flags=$4
            shift 4
            exec 7<"${fifo%/*}" && flock --shared 7 || exit
            for _ in $(seq 50); do "$@" domid "$name" >/dev/null 2>&1 || break; sleep 0.1; done
            mkfifo "$fifo" && exec 8<>"$fifo" && "$@" create $flags "$domain" 8>&- && rm "$domain" && exec cat <"$fifo" 8>&-
            """;

    /** Until this is false, the machine is paused, and libvirt would overlook that it has been resumed. */
    static boolean isCreatingDomain(QemuMonitor monitor) {
        return Files.exists(monitor.socket().resolveSibling(DOMAIN_FILE));
    }

    /** Returns a command that creates the domain with {@code virsh}, and runs as long as it does. */
    List<String> createCommand(List<String> virsh, boolean isIncoming) {
        List<String> command = new ArrayList<>(List.of(
                "sh",
                "-c",
                SCRIPT,
                "sh",
                LibvirtTemplate.formatDomainName(instance),
                resolveFile(DOMAIN_FILE).toString(),
                resolveFile(LIVENESS_FILE).toString(),
                isIncoming ? "--paused" : ""));
        command.addAll(virsh);
        return command;
    }

    /** QEMU has libvirt's working directory, so a link shortens the path of {@code gatewaySocket}. The monitor's directory must exist. */
    void writeFiles(ServerSpec server, URI gateway, Path gatewaySocket, Path workingDirectory, boolean isIncoming)
            throws IOException {
        Path gatewayLink = ensureGatewayLink(monitor, workingDirectory.resolve(gatewaySocket));
        List<String> arguments = new ArrayList<>(QemuArguments.createLibvirtArguments(
                instance,
                server,
                gateway,
                gatewayLink,
                monitor.socket(),
                template.hasSerialPort() ? null : workingDirectory,
                template.findDiskBootIndex()));
        arguments.addAll(List.of(
                "-chardev", "file,id=custody-liveness,path=" + QemuArguments.escapePath(resolveFile(LIVENESS_FILE))));
        if (isIncoming) {
            arguments.addAll(List.of("-incoming", "defer"));
        }
        Files.writeString(
                resolveFile(DOMAIN_FILE), template.createDomain(instance, MachineSpec.parseServer(server), arguments));
    }

    /** A cleaner of the temporary directory may have deleted the link of a running machine, which needs it to reconnect. */
    static Path ensureGatewayLink(QemuMonitor monitor, Path gatewaySocket) throws IOException {
        Path link = monitor.socket().resolveSibling(GATEWAY_LINK);
        if (!Files.exists(monitor.socket().getParent())) {
            monitor.createDirectory();
        }
        return Files.isSymbolicLink(link) ? link : Files.createSymbolicLink(link, gatewaySocket.normalize());
    }

    private Path resolveFile(String name) {
        return monitor.socket().resolveSibling(name);
    }
}
