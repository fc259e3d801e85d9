package dev.custody.nbd;

import dev.custody.gateway.DiskHandle;
import dev.custody.group.rpc.WritePayload;
import dev.custody.model.Blocks;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transmission phase of a connection: reads requests while it gets memory for them, and sends their replies. */
final class Transmission implements Phase, ShardMemory.Client {
    /** An oversized payload up to this size, the most that common clients send, is skipped. More ends the connection. */
    static final long MAX_SKIPPED_BYTES = 2L * Blocks.MAX_REQUEST_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Transmission.class);
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** Changes whenever the socket takes part of a reply. */
    private record OutputPosition(long queuedBytes, long sentBytesOfFirstBuffer) {}

    private record ActiveRequest(Request header, ShardMemory.Reservation reservation) {}

    private record IncompleteWrite(ActiveRequest request, IncomingPayload payload) {}

    private final ClientConnection connection;
    private final Channel channel;
    private final NettyEventLoop loop;
    private final ShardMemory.Account memory;
    private final SpillDirectory spillDirectory;
    private final DiskHandle disk;
    private final CommandExecutor executor;
    private final CoalescedTask flushTask;
    private final CoalescedTask retryTask;

    private @Nullable IncompleteWrite incompleteWrite;
    private int activeRequestCount;
    private int unsentReplyCount;

    /** The offset of the first unparsed byte in the stream of requests. */
    private long parsedBytes;

    /** The offset of a header in the stream of requests. No earlier header is that of DISC. */
    private long scannedBytes;

    /** Rises whenever input is parsed or a reply advances. */
    private long progressCount;

    private long progressCountAtStallCheck;
    private @Nullable OutputPosition outputPositionAtStallCheck;

    /** No more requests are read, and the connection closes once those in progress have been answered. */
    private boolean draining;

    private boolean hasReceivedDisconnect;

    Transmission(ClientConnection connection, ShardEndpoint shard, DiskHandle disk, Features features) {
        this.connection = connection;
        this.disk = disk;
        channel = connection.getChannel();
        loop = shard.loop();
        spillDirectory = shard.spillDirectory();
        executor = new CommandExecutor(disk, features, channel.alloc());
        flushTask = new CoalescedTask(loop, channel::flush);
        retryTask = new CoalescedTask(loop, connection::processInput);
        memory = shard.memory().openAccount(disk.getGroupId(), this);
    }

    void startPhase() {
        // Clients shut down their output after DISC, and still expect the outstanding replies.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        disk.addRevocationListener(this::startDraining);
        if (disk.isRevoked()) {
            startDraining();
        }
        connection.startPhase(this);
    }

    @Override
    public Step parseNext(ByteBuf input) {
        if (draining) {
            return Step.PAUSE;
        }
        int startIndex = input.readerIndex();
        Step step = incompleteWrite == null ? parseHeader(input) : parsePayload(incompleteWrite, input);
        parsedBytes += input.readerIndex() - startIndex;
        return step;
    }

    /**
     * Follows the headers in {@code input}, because a payload can contain the bytes of DISC. A client that leaves without
     * DISC has abandoned the requests that are still waiting there.
     */
    @Override
    public boolean hasFinalRequest(ByteBuf input) {
        if (draining) {
            return true;
        }
        long missingPayloadBytes =
                incompleteWrite == null ? 0 : incompleteWrite.payload().getMissingBytes();
        scannedBytes = Math.max(scannedBytes, parsedBytes + missingPayloadBytes);
        while (scannedBytes - parsedBytes + Request.HEADER_BYTES <= input.readableBytes()) {
            Request request = Request.decodeHeader(input, input.readerIndex() + (int) (scannedBytes - parsedBytes));
            if (request == null || request.command() == Protocol.CMD_DISC) {
                return request != null;
            }
            scannedBytes += Request.HEADER_BYTES + request.getPayloadBytes();
        }
        return false;
    }

    @Override
    public void handleClose() {
        startDraining();
    }

    @Override
    public void scheduleRetry() {
        retryTask.scheduleRun();
    }

    @Override
    public void closeIfStalled() {
        OutputPosition position = readOutputPosition();
        if (progressCount == progressCountAtStallCheck
                && position.equals(outputPositionAtStallCheck)
                && (incompleteWrite != null || unsentReplyCount > 0)) {
            LOG.warn("closing the stalled NBD connection from {}: others need its memory", channel.remoteAddress());
            channel.close();
        }
        progressCountAtStallCheck = progressCount;
        outputPositionAtStallCheck = position;
    }

    private OutputPosition readOutputPosition() {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null
                ? new OutputPosition(0, 0)
                : new OutputPosition(output.totalPendingWriteBytes(), output.currentProgress());
    }

    private Step parseHeader(ByteBuf input) {
        if (input.readableBytes() < Request.HEADER_BYTES) {
            return Step.NEED_INPUT;
        }
        Request request = Request.decodeHeader(input, input.readerIndex());
        if (request == null || request.command() == Protocol.CMD_DISC) {
            hasReceivedDisconnect = request != null;
            startDraining();
            return Step.PAUSE;
        }
        ShardMemory.Reservation reservation = memory.tryReserve(
                request.getMemoryBytes(),
                onAdmitted -> disk.awaitAdmission(request.command() == Protocol.CMD_WRITE, onAdmitted));
        if (reservation == null) {
            return Step.PAUSE;
        }
        var active = new ActiveRequest(request, reservation);
        input.skipBytes(Request.HEADER_BYTES);
        activeRequestCount++;
        progressCount++;
        if (request.getPayloadBytes() == 0) {
            executeWithoutPayload(active);
        } else if (request.getPayloadBytes() > MAX_SKIPPED_BYTES) {
            executeWithoutPayload(active);
            startDraining();
        } else {
            incompleteWrite = new IncompleteWrite(active, new IncomingPayload(request, loop));
        }
        return Step.CONTINUE;
    }

    private Step parsePayload(IncompleteWrite write, ByteBuf input) {
        if (!input.isReadable()) {
            return Step.NEED_INPUT;
        }
        write.payload().readBytes(input);
        progressCount++;
        if (write.payload().getMissingBytes() == 0) {
            incompleteWrite = null;
            executeWrite(
                    write.request(),
                    write.payload().finishPayload(write.request().reservation(), spillDirectory));
        }
        return Step.CONTINUE;
    }

    private void executeWrite(ActiveRequest request, SpillablePayload spillable) {
        executeCommand(request, spillable, reply -> {
            spillable.discardPayload();
            sendReply(request, reply);
        });
    }

    private void executeWithoutPayload(ActiveRequest request) {
        ShardMemory.Reservation reservation = request.reservation();
        reservation.setReclaimer(reservation::returnMemory);
        executeCommand(request, WritePayload.wrapData(NO_PAYLOAD), reply -> {
            reservation.clearReclaimer();
            if (!request.header().isQuery() || reservation.restoreMemory(() -> executeWithoutPayload(request))) {
                sendReply(request, reply);
            } else {
                // The query stalled and gave its memory to others. It runs again once it has that back.
                reply.release();
                reservation.doubleStallTimeout();
            }
        });
    }

    private void executeCommand(ActiveRequest request, WritePayload data, Consumer<ByteBuf> onReply) {
        loop.runGuarded(() -> executor.executeCommand(request.header(), data, onReply));
    }

    private void sendReply(ActiveRequest request, ByteBuf reply) {
        if (disk.isStale()) {
            // QEMU passes an error reply on to its guest, but reconnects and resends after a closed connection.
            channel.close();
        }
        progressCount += unsentReplyCount == 0 ? 1 : 0;
        unsentReplyCount++;
        channel.write(reply).addListener(_ -> {
            unsentReplyCount--;
            progressCount++;
            finishRequest(request);
        });
        flushTask.scheduleRun();
    }

    private void finishRequest(ActiveRequest request) {
        activeRequestCount--;
        request.reservation().releaseReservation();
        if (draining) {
            closeIfDrained();
        }
    }

    private void startDraining() {
        draining = true;
        memory.closeAccount();
        IncompleteWrite truncatedWrite = incompleteWrite;
        if (truncatedWrite != null) {
            incompleteWrite = null;
            truncatedWrite.payload().discardData();
            finishRequest(truncatedWrite.request());
        }
        closeIfDrained();
    }

    private void closeIfDrained() {
        if (activeRequestCount == 0 && channel.isOpen()) {
            // A client that retries a failed request on a new connection also sends DISC, before or after that reply.
            if (hasReceivedDisconnect && !executor.hasEncodedError() && !disk.isRevoked()) {
                connection.recordDisconnect();
            }
            connection.closeAfterReplies();
        }
    }
}
