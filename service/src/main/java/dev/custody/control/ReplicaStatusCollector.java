package dev.custody.control;

import dev.custody.model.Placement;
import dev.custody.replication.CopyReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks nodes what they hold of a group. */
public interface ReplicaStatusCollector {
    /** Completes within a few seconds, with the reports of those of {@code nodeNames} that have answered. */
    CompletableFuture<Map<String, CopyReport>> surveyCopies(Placement placement, List<String> nodeNames);
}
