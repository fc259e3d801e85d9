package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QemuDiskLayoutTest {
    private static final String DISKS =
            "-device virtio-blk-pci,drive=custody-disk-0 -device pci-bridge,id=bridge,chassis_nr=1 -device virtio-blk-pci,drive=custody-disk-1,bus=bridge,addr=1";

    @TempDir
    Path directory;

    @Test
    void describesSlotsOfDisksAndTheirBridges() throws Exception {
        assertThat(describeMachine(DISKS)).isEqualTo("system=/16 data=/24/8");
        assertThat(describeMachine("-device virtio-rng-pci " + DISKS)).isEqualTo("system=/24 data=/32/8");
    }

    private String describeMachine(String devices) throws IOException, InterruptedException {
        var monitor = new QemuMonitor(directory.resolve(UUID.randomUUID().toString()));
        List<String> command = new ArrayList<>(List.of(
                "qemu-system-x86_64", "-nodefaults", "-display", "none", "-machine", "pc", "-S", "-incoming", "defer"));
        command.addAll(List.of("-qmp", "unix:%s,server=on,wait=off".formatted(monitor.socket())));
        for (int diskIndex = 0; diskIndex < 2; diskIndex++) {
            command.addAll(List.of("-blockdev", "null-co,node-name=" + QemuArguments.formatNodeName(diskIndex)));
        }
        command.addAll(List.of(devices.split(" ", -1)));
        Process machine = new ProcessBuilder(command).start();
        try {
            await().ignoreExceptions().until(() -> monitor.queryStatus().equals("inmigrate"));
            return new QemuDiskLayout(monitor).describeDisks(List.of("system", "data"));
        } finally {
            machine.destroyForcibly().waitFor();
        }
    }
}
