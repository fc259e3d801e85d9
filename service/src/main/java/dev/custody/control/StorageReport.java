package dev.custody.control;

import dev.custody.model.NodeId;
import dev.custody.model.Stored;
import dev.custody.replication.StoredCopy;
import java.util.List;

/** The copies that one boot of a node stores. */
record StorageReport(
        @Stored("node") NodeId node, @Stored("copies") List<StoredCopy> copies) {}
