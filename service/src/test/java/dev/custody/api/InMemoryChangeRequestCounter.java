package dev.custody.api;

import dev.custody.control.ChangeRequestCounter;
import java.util.concurrent.atomic.AtomicInteger;

final class InMemoryChangeRequestCounter implements ChangeRequestCounter {
    private final AtomicInteger count = new AtomicInteger();

    /** Makes another change begin directly after each increment, as during a pause of the node. */
    volatile boolean isOvertaken;

    @Override
    public int readCount() {
        return count.get();
    }

    @Override
    public synchronized boolean tryIncrement(Integer expectedCount) {
        if (expectedCount != null && !hasCount(expectedCount)) {
            return false;
        }
        count.addAndGet(isOvertaken ? 2 : 1);
        return true;
    }

    @Override
    public boolean hasCount(int expectedCount) {
        return count.get() == expectedCount;
    }
}
