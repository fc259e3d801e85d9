package dev.custody.lab.bench.write;

import java.net.URI;

/** A disk, and the node through which a client reaches it. */
record Target(String groupName, String diskName, URI gateway) {
    String formatExportName() {
        return groupName + "/" + diskName;
    }

    Target withGateway(URI newGateway) {
        return new Target(groupName, diskName, newGateway);
    }
}
