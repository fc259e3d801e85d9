package dev.custody.model;

import java.time.Duration;

/** How a managed server learns of its disks, and is asked to stop. */
public enum DriverType {
    /** Environment variables, and SIGTERM. */
    @Wire(1)
    @Stored("PROCESS")
    PROCESS(Duration.ofSeconds(10)),
    /** Arguments that are appended to the command or to a libvirt domain, and the guest's power button. */
    @Wire(2)
    @Stored("QEMU")
    QEMU(Duration.ofSeconds(90));

    private final Duration defaultStopGrace;

    DriverType(Duration defaultStopGrace) {
        this.defaultStopGrace = defaultStopGrace;
    }

    public Duration getDefaultStopGrace() {
        return defaultStopGrace;
    }

    /** Runs the conversions that a start runs, and throws their {@link IllegalArgumentException}. */
    public void checkServer(ServerSpec server) {
        var _ = server.mapParametersToVariables();
        if (this == QEMU) {
            var _ = MachineSpec.parseServer(server);
        }
    }
}
