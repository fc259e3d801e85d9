package dev.custody.nbd;

import dev.custody.gateway.DiskHandle;
import dev.custody.model.Blocks;
import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transmission phase of a connection: reads requests while the memory budget allows, and sends their replies. */
final class Transmission implements Phase, MemoryBudget.Client {
    /** An oversized payload up to this size, the most that common clients send, is skipped. More ends the connection. */
    static final long MAX_SKIPPED_BYTES = 2L * Blocks.MAX_REQUEST_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Transmission.class);
    private static final Duration CLIENT_CLOSE_TIMEOUT = Duration.ofSeconds(1);
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** A request that has waited this long for memory needs a new admission, because its group may have stalled since. */
    private static final long ADMISSION_LIFETIME_MILLIS = 1_000;

    /** A request keeps its position in its group's queue for this long while it awaits an admission. */
    private static final Duration QUEUE_POSITION_TIMEOUT = Duration.ofSeconds(2);

    /** Changes whenever the socket takes part of a reply. */
    private record OutputPosition(long queuedBytes, long sentBytesOfFirstBuffer) {}

    /** The state of the next request with respect to {@link MemoryBudget#needsAdmission}. */
    private enum Admission {
        NOT_REQUESTED,
        PENDING,
        GRANTED
    }

    private final ClientConnection connection;
    private final Channel channel;
    private final NettyEventLoop loop;
    private final MemoryBudget budget;
    private final DiskHandle disk;
    private final CommandExecutor executor;
    private final CoalescedTask flushTask;
    private final CoalescedTask retryTask;

    /** The write whose payload is arriving. */
    private @Nullable Request incompleteWrite;

    private byte[] payload = NO_PAYLOAD;
    private int receivedPayloadBytes;
    private int activeRequestCount;
    private int unsentReplyCount;
    private boolean waitingForMemory;
    private Admission admission = Admission.NOT_REQUESTED;
    private long admissionExpiryMillis;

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

    Transmission(ClientConnection connection, ShardEndpoint shard, DiskHandle disk, Features features) {
        this.connection = connection;
        this.disk = disk;
        channel = connection.getChannel();
        loop = shard.loop();
        budget = shard.budget();
        executor = new CommandExecutor(disk, features, channel.alloc());
        flushTask = new CoalescedTask(loop, channel::flush);
        retryTask = new CoalescedTask(loop, connection::processInput);
    }

    void startPhase() {
        // Clients shut down their output after DISC, and still expect the outstanding replies.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        disk.addRevocationListener(this::handleRevocation);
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
        long missingPayloadBytes = incompleteWrite == null ? 0 : incompleteWrite.length() - receivedPayloadBytes;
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
    public UUID getGroupId() {
        return disk.getGroupId();
    }

    @Override
    public void scheduleRetry() {
        retryTask.scheduleRun();
    }

    @Override
    public boolean isAwaitingAdmission() {
        return admission == Admission.PENDING;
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
            if (request != null) {
                connection.recordDisconnect();
            }
            startDraining();
            return Step.PAUSE;
        }
        if (admission == Admission.GRANTED && loop.getMonotonicMillis() >= admissionExpiryMillis) {
            admission = Admission.NOT_REQUESTED;
        }
        boolean needsAdmission = budget.needsAdmission(this, request.getMemoryBytes());
        if (admission == Admission.NOT_REQUESTED && needsAdmission) {
            requestAdmission(request);
        }
        if (admission == Admission.PENDING) {
            return Step.PAUSE;
        }
        waitingForMemory = !budget.tryReserve(this, request.getMemoryBytes());
        if (waitingForMemory) {
            return Step.PAUSE;
        }
        if (needsAdmission) {
            budget.recordAdmission(this, request.getMemoryBytes(), loop.getMonotonicMillis());
        }
        admission = Admission.NOT_REQUESTED;
        input.skipBytes(Request.HEADER_BYTES);
        activeRequestCount++;
        progressCount++;
        if (request.getPayloadBytes() == 0) {
            executeRequest(request, NO_PAYLOAD);
        } else if (request.getPayloadBytes() > MAX_SKIPPED_BYTES) {
            executeRequest(request, NO_PAYLOAD);
            startDraining();
        } else {
            incompleteWrite = request;
            payload = request.isOversized() ? NO_PAYLOAD : new byte[(int) request.length()];
            receivedPayloadBytes = 0;
        }
        return Step.CONTINUE;
    }

    private void requestAdmission(Request request) {
        admission = Admission.PENDING;
        if (waitingForMemory) {
            budget.wakeNextWaiter(getGroupId());
            loop.schedule(QUEUE_POSITION_TIMEOUT, () -> {
                if (isAwaitingAdmission()) {
                    budget.cancelRetry(this);
                }
            });
        }
        disk.awaitAdmission(request.command() == Protocol.CMD_WRITE, () -> {
            admission = Admission.GRANTED;
            admissionExpiryMillis = loop.getMonotonicMillis() + ADMISSION_LIFETIME_MILLIS;
            scheduleRetry();
        });
    }

    private Step parsePayload(Request request, ByteBuf input) {
        int byteCount = Math.min(input.readableBytes(), (int) request.length() - receivedPayloadBytes);
        if (byteCount == 0) {
            return Step.NEED_INPUT;
        }
        if (request.isOversized()) {
            input.skipBytes(byteCount);
        } else {
            input.readBytes(payload, receivedPayloadBytes, byteCount);
        }
        receivedPayloadBytes += byteCount;
        progressCount++;
        if (receivedPayloadBytes == request.length()) {
            executeRequest(request, payload);
            clearIncompleteWrite();
        }
        return Step.CONTINUE;
    }

    private void executeRequest(Request request, byte[] data) {
        loop.runGuarded(() -> executor.executeCommand(request, data, reply -> sendReply(request, reply)));
    }

    private void sendReply(Request request, ByteBuf reply) {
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

    private void finishRequest(Request request) {
        activeRequestCount--;
        budget.releaseBytes(this, request.getMemoryBytes());
        if (draining) {
            closeIfDrained();
        } else if (waitingForMemory) {
            scheduleRetry();
        }
    }

    /** A tool exits at its first error. If it gets to send DISC, it is not taken for a guest that will reconnect. */
    private void handleRevocation() {
        if (disk.isUnguardedWriter() && channel.isOpen()) {
            loop.schedule(CLIENT_CLOSE_TIMEOUT, this::startDraining);
        } else {
            startDraining();
        }
    }

    private void startDraining() {
        draining = true;
        budget.cancelRetry(this);
        Request truncatedWrite = incompleteWrite;
        if (truncatedWrite != null) {
            clearIncompleteWrite();
            finishRequest(truncatedWrite);
        }
        closeIfDrained();
    }

    private void clearIncompleteWrite() {
        incompleteWrite = null;
        payload = NO_PAYLOAD;
    }

    private void closeIfDrained() {
        if (activeRequestCount == 0 && channel.isOpen()) {
            connection.closeAfterReplies();
        }
    }
}
