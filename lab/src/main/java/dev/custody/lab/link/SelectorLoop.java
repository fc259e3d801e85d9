package dev.custody.lab.link;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A thread that serves the sockets of {@link RelayedStream}s in passes, and that a cut suspends between two passes. */
abstract class SelectorLoop implements Closeable {
    private final Selector selector;
    private boolean cut;

    SelectorLoop() throws IOException {
        selector = Selector.open();
    }

    /** Runs under this object's monitor. Returns the nanoseconds until more work is due if no socket becomes ready. */
    abstract long runPass();

    final void startThread(String name) {
        Thread.ofPlatform().name(name).start(this::runLoop);
    }

    final SelectionKey registerSocket(SocketChannel socket, RelayedStream stream) throws IOException {
        return socket.register(selector, 0, stream);
    }

    final void wakeThread() {
        selector.wakeup();
    }

    final void drainReadyStreams(Consumer<RelayedStream> consumer) {
        selector.selectedKeys().forEach(key -> consumer.accept((RelayedStream) key.attachment()));
        selector.selectedKeys().clear();
    }

    /** After this returns with {@code newCut} true, no pass runs. */
    synchronized void setCut(boolean newCut) {
        cut = newCut;
        notifyAll();
    }

    final synchronized boolean isCut() {
        return cut;
    }

    @Override
    public synchronized void close() throws IOException {
        for (SelectionKey key : selector.keys()) {
            ((RelayedStream) key.attachment()).closeStream();
        }
        selector.close();
        cut = false;
        notifyAll();
    }

    private void runLoop() {
        try {
            while (true) {
                long waitNanos = runPassOnceHealed();
                if (waitNanos <= 0) {
                    selector.selectNow();
                } else {
                    selector.select(Math.ceilDiv(waitNanos, TimeUnit.MILLISECONDS.toNanos(1)));
                }
            }
        } catch (ClosedSelectorException | InterruptedException _) {
            // close() ends the thread.
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized long runPassOnceHealed() throws InterruptedException {
        while (cut) {
            wait();
        }
        return runPass();
    }
}
