package dev.custody.replication;

import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.NetworkFabric;
import dev.custody.transport.Message;
import java.util.ArrayList;
import java.util.List;

/** Records the messages sent through a fabric from now on, including those inside batches. */
final class MessageRecorder {
    private final List<Message> messages = new ArrayList<>();

    MessageRecorder(NetworkFabric fabric) {
        fabric.setDropFilter(message -> {
            messages.add(message);
            if (message instanceof ReplicationBatch batch) {
                messages.addAll(batch.messages());
            }
            return false;
        });
    }

    <T extends Message> List<T> listMessages(Class<T> type) {
        return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
