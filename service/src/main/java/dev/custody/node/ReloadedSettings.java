package dev.custody.node;

import dev.custody.model.DriverType;
import dev.custody.model.Units;
import dev.custody.servers.process.CommandDefinition;
import dev.custody.servers.process.FreezeDefinition;
import dev.custody.servers.process.ProcessDefinition;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys of a node's configuration that take effect without a restart. */
record ReloadedSettings(
        long linkBytesPerSecond,
        Map<String, ProcessDefinition> drivers,
        Map<String, CommandDefinition> probesByDriver,
        Map<String, CommandDefinition> hooks,
        Map<String, FreezeDefinition> freezesByDriver) {
    static ReloadedSettings loadFile(Path configurationFile) {
        NodeConfiguration configuration = NodeConfiguration.load(configurationFile);
        Map<String, ProcessDefinition> drivers = new HashMap<>();
        configuration.drivers().forEach((name, driver) -> drivers.put(name, driver.toDefinition()));
        Map<String, CommandDefinition> probes = new HashMap<>();
        configuration.drivers().forEach((name, driver) -> probes.compute(name, (_, _) -> driver.findProbe()));
        Map<String, CommandDefinition> hooks = new HashMap<>();
        configuration.hooks().forEach((name, hook) -> hooks.put(name, hook.toDefinition()));
        Map<String, FreezeDefinition> freezes = new HashMap<>();
        configuration.drivers().forEach((name, driver) -> freezes.compute(name, (_, _) -> driver.findFreeze()));
        return new ReloadedSettings(
                Units.parseBitsPerSecond(configuration.linkRate()) / Byte.SIZE,
                Map.copyOf(drivers),
                Map.copyOf(probes),
                Map.copyOf(hooks),
                Map.copyOf(freezes));
    }

    List<String> listQemuDriverNames() {
        return drivers.entrySet().stream()
                .filter(entry -> entry.getValue().type() == DriverType.QEMU)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
