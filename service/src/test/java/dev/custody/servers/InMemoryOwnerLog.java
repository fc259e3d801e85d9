package dev.custody.servers;

import dev.custody.group.primary.ServerSupervisor.OwnerLog;
import dev.custody.group.primary.ServerSupervisor.OwnerTable;
import dev.custody.group.state.DiskOwners.Owner;
import java.util.HashMap;
import java.util.List;

/** Commits each assignment at once. */
final class InMemoryOwnerLog implements OwnerLog {
    private OwnerTable table = OwnerTable.EMPTY;

    @Override
    public OwnerTable getOwnerTable() {
        return table;
    }

    @Override
    public long assignDisks(List<String> diskNames, Owner owner) {
        var owners = new HashMap<>(table.owners());
        diskNames.forEach(diskName -> owners.compute(diskName, (_, _) -> owner));
        table = new OwnerTable(table.logIndex() + 1, owners);
        return table.logIndex();
    }
}
