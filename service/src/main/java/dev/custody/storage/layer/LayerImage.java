package dev.custody.storage.layer;

import dev.custody.model.Stored;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.List;

/** The durable form of one layer. */
public record LayerImage(
        @Stored("link") LayerLink link, @Stored("runs") List<Run> runs) {}
