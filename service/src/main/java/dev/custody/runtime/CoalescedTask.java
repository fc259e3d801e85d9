package dev.custody.runtime;

/** Runs an action once after the tasks already queued, however often it is requested before that. Confined to its loop. */
public final class CoalescedTask {
    private final EventLoop loop;
    private final Runnable action;
    private boolean scheduled;

    public CoalescedTask(EventLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    public void scheduleRun() {
        if (!scheduled) {
            scheduled = true;
            loop.execute(() -> {
                scheduled = false;
                action.run();
            });
        }
    }
}
