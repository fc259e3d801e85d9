package dev.custody.lab.link;

import java.nio.file.Path;
import java.util.List;

/** The emulator's configuration file. All ports are on the loopback interface. */
public record LinkConfiguration(int controlPort, Path tokenFile, LinkSettings settings, List<Route> routes) {
    /** Relays {@code listenPort} to a node's {@code targetPort}. Only the other region's nodes connect to it. */
    public record Route(int listenPort, int targetPort, boolean targetInNorth) {}

    public LinkConfiguration withSettings(LinkSettings newSettings) {
        return new LinkConfiguration(controlPort, tokenFile, newSettings, routes);
    }
}
