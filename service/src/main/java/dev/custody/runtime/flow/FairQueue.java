package dev.custody.runtime.flow;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Orders the users of one resource by start-time fair queueing on two levels. {@link TrafficClass#CONTROL} goes first,
 * the other classes share the resource by weight, and the flows of a class share equally. Each flow keeps its order.
 *
 * <p>A flow that has been idle is served almost at once, but saves up no service. So the caller may leave the head in
 * the queue until the resource has room for it: other items overtake it only until their flows have had as much service.
 */
public final class FairQueue<T> {
    private final Map<TrafficClass, ClassQueue<T>> classQueues = new EnumMap<>(TrafficClass.class);
    private double virtualTime;
    private int itemCount;

    public boolean isEmpty() {
        return itemCount == 0;
    }

    public void addItem(Flow flow, T item) {
        ClassQueue<T> classQueue = classQueues.computeIfAbsent(flow.trafficClass(), ClassQueue::new);
        if (classQueue.itemCount == 0 && !flow.isControl()) {
            classQueue.startTime = Math.max(classQueue.startTime, virtualTime);
        }
        classQueue.addItem(flow, item);
        itemCount++;
    }

    /** Returns the item to serve next, or null if there is none. Any change to the queue may select another. */
    public @Nullable T peekHead() {
        return isEmpty() ? null : selectClass().selectFlow().items.element();
    }

    /** Removes the head, and charges its flow {@code cost}, which must be positive. The queue must not be empty. */
    public T removeHead(long cost) {
        ClassQueue<T> classQueue = selectClass();
        FlowQueue<T> flowQueue = chargeClass(classQueue, cost);
        classQueue.itemCount--;
        itemCount--;
        return flowQueue.items.remove();
    }

    /** Like {@link #removeHead}, for a head that was served in part. It remains the first item of its flow. */
    public void chargeHead(long cost) {
        chargeClass(selectClass(), cost);
    }

    /** Charges a cost that is known only after the service. It takes time in proportion to the number of flows. */
    public void chargeFlow(Flow flow, long cost) {
        ClassQueue<T> classQueue = classQueues.computeIfAbsent(flow.trafficClass(), ClassQueue::new);
        classQueue.startTime += cost / classQueue.weight;
        classQueue.delayFlow(flow, cost);
    }

    public void clearItems() {
        classQueues.clear();
        itemCount = 0;
    }

    /** Removes {@code item} without a charge, if it is queued. It takes time in proportion to the flow's length. */
    public void removeItem(Flow flow, T item) {
        ClassQueue<T> classQueue = classQueues.get(flow.trafficClass());
        if (classQueue != null && classQueue.removeItem(flow, item)) {
            itemCount--;
        }
    }

    private FlowQueue<T> chargeClass(ClassQueue<T> classQueue, long cost) {
        if (cost <= 0) {
            throw new IllegalArgumentException("cost=%d must be positive".formatted(cost));
        }
        virtualTime = Math.max(virtualTime, classQueue.startTime);
        classQueue.startTime += cost / classQueue.weight;
        return classQueue.chargeFirstFlow(cost);
    }

    /** The start time of the control class stays 0, and the first of equal classes is selected. */
    private ClassQueue<T> selectClass() {
        ClassQueue<T> selected = null;
        for (ClassQueue<T> candidate : classQueues.values()) {
            if (candidate.itemCount > 0 && (selected == null || candidate.startTime < selected.startTime)) {
                selected = candidate;
            }
        }
        return requireNonNull(selected, "the queue is empty");
    }

    private static final class FlowQueue<T> {
        final Flow flow;
        final Queue<T> items = new ArrayDeque<>(2);
        long startTime;

        /** Orders the flows of equal {@link #startTime}. */
        long sequence;

        FlowQueue(Flow flow) {
            this.flow = flow;
        }
    }

    private static final class ClassQueue<T> {
        final double weight;
        double startTime;
        int itemCount;

        private final Map<Flow, FlowQueue<T>> flowQueues = new HashMap<>();

        /** An empty flow stays until it is first, so that its last item's cost still counts if it returns. */
        private final Queue<FlowQueue<T>> schedule =
                new PriorityQueue<>(Comparator.<FlowQueue<T>>comparingLong(queue -> queue.startTime)
                        .thenComparingLong(queue -> queue.sequence));

        private long virtualTime;
        private long nextSequence;

        ClassQueue(TrafficClass trafficClass) {
            weight = trafficClass.getWeight();
        }

        void addItem(Flow flow, T item) {
            getFlowQueue(flow).items.add(item);
            itemCount++;
        }

        private FlowQueue<T> getFlowQueue(Flow flow) {
            FlowQueue<T> flowQueue = flowQueues.get(flow);
            if (flowQueue == null) {
                flowQueue = new FlowQueue<>(flow);
                flowQueues.put(flow, flowQueue);
                scheduleFlow(flowQueue, virtualTime);
            }
            return flowQueue;
        }

        boolean removeItem(Flow flow, T item) {
            FlowQueue<T> flowQueue = flowQueues.get(flow);
            boolean isRemoved = flowQueue != null && flowQueue.items.remove(item);
            itemCount -= isRemoved ? 1 : 0;
            return isRemoved;
        }

        FlowQueue<T> selectFlow() {
            while (schedule.element().items.isEmpty()) {
                FlowQueue<T> idleQueue = schedule.remove();
                flowQueues.remove(idleQueue.flow);
                virtualTime = idleQueue.startTime;
            }
            return schedule.element();
        }

        void delayFlow(Flow flow, long cost) {
            FlowQueue<T> flowQueue = getFlowQueue(flow);
            schedule.remove(flowQueue);
            scheduleFlow(flowQueue, flowQueue.startTime + cost);
        }

        FlowQueue<T> chargeFirstFlow(long cost) {
            FlowQueue<T> flowQueue = selectFlow();
            schedule.remove();
            virtualTime = flowQueue.startTime;
            scheduleFlow(flowQueue, virtualTime + cost);
            return flowQueue;
        }

        private void scheduleFlow(FlowQueue<T> flowQueue, long flowStartTime) {
            flowQueue.startTime = flowStartTime;
            flowQueue.sequence = nextSequence++;
            schedule.add(flowQueue);
        }
    }
}
