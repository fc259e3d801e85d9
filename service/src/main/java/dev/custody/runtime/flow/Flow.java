package dev.custody.runtime.flow;

import dev.custody.model.Wire;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The unit of fairness and of order: one group's work of one class. {@code groupId} is null for work of no group. */
public record Flow(
        @Wire(1) TrafficClass trafficClass,
        @Wire(2) @Nullable UUID groupId) {
    public static final Flow CONTROL = new Flow(TrafficClass.CONTROL, null);

    public boolean isControl() {
        return trafficClass == TrafficClass.CONTROL;
    }
}
