package dev.custody.runtime.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class FairQueueTest {
    private static final int MAX_COST = 1000;

    private record Item(Flow flow, int cost) {}

    private final FairQueue<Item> queue = new FairQueue<>();

    @Test
    void sharesByClassWeightAndThenEquallyAtEveryStep() {
        Map<Flow, Double> expectedShares = Map.of(
                createFlow(TrafficClass.FOREGROUND, 1), 4 / 15.0,
                createFlow(TrafficClass.FOREGROUND, 2), 4 / 15.0,
                createFlow(TrafficClass.MIRROR, 1), 4 / 15.0,
                createFlow(TrafficClass.RECOVERY, 3), 2 / 15.0,
                createFlow(TrafficClass.BACKGROUND, 4), 1 / 15.0);
        expectedShares.keySet().forEach(flow -> addItem(flow, MAX_COST));
        var random = new Random(1);
        Map<Flow, Double> servedCosts = new HashMap<>();
        double totalCost = 0;

        for (int step = 0; step < 5_000; step++) {
            Item item = serveHead();
            servedCosts.merge(item.flow(), (double) item.cost(), Double::sum);
            totalCost += item.cost();
            long groupNumber = item.flow().groupId().getLeastSignificantBits();
            addItem(item.flow(), 1 + random.nextInt(MAX_COST / (int) groupNumber));

            assertThat(servedCosts.get(item.flow()))
                    .isCloseTo(totalCost * expectedShares.get(item.flow()), within(2.0 * MAX_COST));
        }
    }

    @Test
    void servesControlFirstAndKeepsTheOrderOfAFlow() {
        Flow flow = createFlow(TrafficClass.FOREGROUND, 1);
        addItem(flow, 3);
        addItem(flow, 1);
        addItem(Flow.CONTROL, 500);
        addItem(Flow.CONTROL, 400);

        assertThat(serveAll()).map(Item::cost).containsExactly(500, 400, 3, 1);
    }

    @Test
    void servesAnIdleFlowNextButSavesUpNoServiceForIt() {
        Flow busyFlow = createFlow(TrafficClass.FOREGROUND, 1);
        Flow idleFlow = createFlow(TrafficClass.FOREGROUND, 2);
        for (int index = 0; index < 100; index++) {
            addItem(busyFlow, 10);
            serveHead();
        }
        List.of(busyFlow, busyFlow, idleFlow, idleFlow).forEach(flow -> addItem(flow, 10));

        assertThat(serveAll()).map(Item::flow).containsExactly(idleFlow, busyFlow, idleFlow, busyFlow);
    }

    @Test
    void servesALargeItemBesideAFlowThatIsEmptyBetweenItsItems() {
        Flow largeFlow = createFlow(TrafficClass.FOREGROUND, 1);
        addItem(largeFlow, 100);
        addItem(largeFlow, 100);
        serveHead();
        List<Item> servedItems = new ArrayList<>();

        for (int index = 0; index < 11; index++) {
            assertThat(queue.peekHead().flow()).isEqualTo(largeFlow);
            addItem(createFlow(TrafficClass.FOREGROUND, 2), 10);
            servedItems.add(serveHead());
        }

        assertThat(servedItems.getLast().flow()).isEqualTo(largeFlow);
    }

    @Test
    void skipsARemovedItem() {
        Flow flow = createFlow(TrafficClass.MIRROR, 1);
        addItem(flow, 1);
        addItem(createFlow(TrafficClass.BACKGROUND, 1), 2);

        queue.removeItem(flow, new Item(flow, 1));
        queue.removeItem(flow, new Item(flow, 1));

        assertThat(serveAll()).map(Item::cost).containsExactly(2);
    }

    private static Flow createFlow(TrafficClass trafficClass, int groupNumber) {
        return new Flow(trafficClass, new UUID(0, groupNumber));
    }

    private void addItem(Flow flow, int cost) {
        queue.addItem(flow, new Item(flow, cost));
    }

    private Item serveHead() {
        return queue.removeHead(queue.peekHead().cost());
    }

    private List<Item> serveAll() {
        List<Item> items = new ArrayList<>();
        while (!queue.isEmpty()) {
            items.add(serveHead());
        }
        return items;
    }
}
