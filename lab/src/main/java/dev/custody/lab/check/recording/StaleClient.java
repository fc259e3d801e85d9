package dev.custody.lab.check.recording;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.cli.nbd.NbdException;
import dev.custody.lab.check.history.Event.StaleClientProbe;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A client that stays attached to {@code GROUP/DISK} while the disk's content is replaced. */
record StaleClient(
        RecordingContext context,
        String group,
        Gateway gateway,
        String exportName,
        long startMicros,
        NbdClient connection)
        implements Closeable {
    /** Returns null if the node is down or paused, or its region is not active. */
    static @Nullable StaleClient tryAttach(RecordingContext context, String group, Gateway gateway, String exportName) {
        long startMicros = context.history.getNowMicros();
        try {
            return new StaleClient(
                    context, group, gateway, exportName, startMicros, connectExport(gateway, exportName));
        } catch (IOException _) {
            return null;
        }
    }

    void reconnectAndWrite(Gateway newGateway, StaleClientProbe.Step step) {
        try (NbdClient newConnection = connectExport(newGateway, exportName)) {
            newConnection.write(0, new byte[] {1});
            recordStep(step, true);
        } catch (NbdException _) {
            recordStep(step, false);
        } catch (IOException _) {
            // The node is down or paused, so the outcome is unknown.
        }
    }

    void recordStep(StaleClientProbe.Step step, boolean accepted) {
        context.history.appendEvent(new StaleClientProbe(
                group, gateway.name(), context.history.getIntervalSince(startMicros), step, accepted));
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private static NbdClient connectExport(Gateway gateway, String exportName) throws IOException {
        return NbdClient.connect(gateway.nbdUrl(), exportName, DiskConnections.HANDSHAKE_TIMEOUT);
    }
}
