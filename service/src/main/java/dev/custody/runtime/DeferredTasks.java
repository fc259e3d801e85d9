package dev.custody.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs a loop's tasks that no disk request waits for, a few in each turn. When a link heals or a job starts, thousands
 * of groups have work at once, and a write would otherwise wait behind all of it at each of its hops
 * (journal/storm-latency.md). Tasks of one priority run in order. Confined to the loop.
 */
public final class DeferredTasks {
    public enum Priority {
        /** A caller waits for the task. */
        HIGH,
        LOW
    }

    private static final int MIN_TASKS_PER_TURN = 4;
    private static final int MAX_TASKS_PER_TURN = 32;

    /** Low-priority tasks get this fraction of a turn's count even while the others fill it. */
    private static final int LOW_PRIORITY_DIVISOR = 4;

    /** Above this count the excess runs at once, so that a loop that is overloaded still slows its senders. */
    private static final int MAX_QUEUED_TASK_COUNT = 20_000;

    private final EventLoop loop;
    private final Queue<Runnable> highPriorityTasks = new ArrayDeque<>();
    private final Queue<Runnable> lowPriorityTasks = new ArrayDeque<>();
    private boolean isScheduled;

    public DeferredTasks(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code task} never runs inside this call. */
    public void addTask(Priority priority, Runnable task) {
        (priority == Priority.HIGH ? highPriorityTasks : lowPriorityTasks).add(task);
        if (!isScheduled) {
            scheduleTurn();
        }
    }

    /** Unlike a queued task, a timer runs only after the loop has polled its sockets. */
    private void scheduleTurn() {
        isScheduled = true;
        long scheduledMillis = loop.getMonotonicMillis();
        loop.schedule(Duration.ZERO, () -> runTurn(loop.getMonotonicMillis() - scheduledMillis));
    }

    /** A loop that disk requests keep busy has few turns, so each millisecond of waiting adds a task. */
    private void runTurn(long waitedMillis) {
        int taskCount = (int) Math.min(MIN_TASKS_PER_TURN + waitedMillis, MAX_TASKS_PER_TURN);
        int highPriorityCount = runTasks(highPriorityTasks, taskCount);
        runTasks(lowPriorityTasks, Math.max(taskCount / LOW_PRIORITY_DIVISOR, taskCount - highPriorityCount));
        isScheduled = false;
        if (!highPriorityTasks.isEmpty() || !lowPriorityTasks.isEmpty()) {
            scheduleTurn();
        }
    }

    private static int runTasks(Queue<Runnable> tasks, int maxCount) {
        int taskCount =
                Math.clamp(tasks.size() - MAX_QUEUED_TASK_COUNT, Math.min(maxCount, tasks.size()), tasks.size());
        for (int index = 0; index < taskCount; index++) {
            tasks.remove().run();
        }
        return taskCount;
    }
}
