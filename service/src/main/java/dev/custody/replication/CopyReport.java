package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.LogReport;

/** What one boot of a node holds of a group. */
public record CopyReport(NodeId node, LogReport log) {}
