package dev.custody.api;

import dev.custody.control.ChangeRequestCounter;
import dev.custody.control.ChangeScope;
import dev.custody.control.ChangeTable;

final class InMemoryChangeRequestCounter implements ChangeRequestCounter {
    private volatile ChangeTable table = new ChangeTable(0, new byte[0]);

    /** Unless null, a change of this scope begins directly after each other one, as during a pause of the node. */
    volatile ChangeScope overtakingScope;

    @Override
    public ChangeTable readTable() {
        return table;
    }

    @Override
    public synchronized boolean tryStoreTable(ChangeTable newTable) {
        if (!hasCount(newTable.getCount() - 1)) {
            return false;
        }
        table = overtakingScope == null ? newTable : newTable.recordChange(overtakingScope);
        return true;
    }

    @Override
    public boolean hasCount(int expectedCount) {
        return table.getCount() == expectedCount;
    }
}
