package dev.custody.group.rpc;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The clients of one shard's gateway. */
public final class LocalClients {
    private final Map<Long, AttachedClient> clientsById = new LinkedHashMap<>();
    private long nextId;

    /** Returns the action that removes {@code client} again. */
    public Runnable addClient(AttachedClient client) {
        long id = nextId++;
        clientsById.put(id, client);
        return () -> clientsById.remove(id);
    }

    /** A null {@code groupName} selects all groups. */
    List<AttachedClient> listClients(@Nullable String groupName) {
        return clientsById.values().stream()
                .filter(client -> groupName == null || client.groupName().equals(groupName))
                .toList();
    }
}
