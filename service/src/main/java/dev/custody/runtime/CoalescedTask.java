package dev.custody.runtime;

/** A task that runs once for all the requests made before it starts, which batches the work of one loop turn. */
public final class CoalescedTask {
    private final EventLoop loop;
    private final Runnable task;
    private boolean scheduled;
    private boolean closed;

    public CoalescedTask(EventLoop loop, Runnable task) {
        this.loop = loop;
        this.task = task;
    }

    public void scheduleRun() {
        if (!scheduled) {
            scheduled = true;
            loop.execute(this::runTask);
        }
    }

    /** The task never starts after this call. */
    public void close() {
        closed = true;
    }

    private void runTask() {
        scheduled = false;
        if (!closed) {
            task.run();
        }
    }
}
