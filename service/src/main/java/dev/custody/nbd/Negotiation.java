package dev.custody.nbd;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.security.CertificateGrants;
import dev.custody.security.ChannelSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fixed newstyle handshake. It reads an option only after the previous answer has been sent, which bounds its
 * memory and leaves the channel idle when it moves to a shard.
 */
final class Negotiation implements Phase {
    static final int MAX_OPTION_BYTES = 64 << 10;
    private static final int OPTION_HEADER_BYTES = 16;

    private final ClientConnection connection;
    private final Channel channel;
    private final Executor acceptor;
    private final List<ShardEndpoint> shards;
    private final ChannelSecurity security;
    private final Duration clientTimeout;
    private @Nullable Future<?> timeout;
    private @Nullable Integer clientFlags;
    private boolean answering;
    private boolean tlsStarted;
    private boolean structuredReplies;

    /** The meta contexts that the client has selected, which are those of one export name at most. */
    private Map<String, List<MetaContext>> contextsByExport = Map.of();

    Negotiation(
            ClientConnection connection,
            Executor acceptor,
            List<ShardEndpoint> shards,
            ChannelSecurity security,
            Duration clientTimeout) {
        this.security = security;
        this.connection = connection;
        this.acceptor = acceptor;
        this.shards = shards;
        this.clientTimeout = clientTimeout;
        channel = connection.getChannel();
    }

    void sendGreeting() {
        answering = true;
        connection.startPhase(this);
        sendAnswer(OptionReplies.encodeGreeting());
    }

    @Override
    public Step parseNext(ByteBuf input) {
        if (answering) {
            return Step.PAUSE;
        }
        return clientFlags == null ? parseClientFlags(input) : parseOption(input);
    }

    @Override
    public boolean hasFinalRequest(ByteBuf input) {
        return false;
    }

    @Override
    public void handleClose() {
        cancelTimeout();
    }

    private Step parseClientFlags(ByteBuf input) {
        if (input.readableBytes() < Integer.BYTES) {
            return Step.NEED_INPUT;
        }
        clientFlags = input.readInt();
        if ((clientFlags & ~(Protocol.FLAG_FIXED_NEWSTYLE | Protocol.FLAG_NO_ZEROES)) != 0) {
            channel.close();
        }
        return Step.CONTINUE;
    }

    private Step parseOption(ByteBuf input) {
        if (input.readableBytes() < OPTION_HEADER_BYTES) {
            return Step.NEED_INPUT;
        }
        int start = input.readerIndex();
        int option = input.getInt(start + Long.BYTES);
        long length = input.getUnsignedInt(start + Long.BYTES + Integer.BYTES);
        if (input.getLong(start) != Protocol.OPTION_MAGIC) {
            channel.close();
        } else if (length > MAX_OPTION_BYTES) {
            rejectOversizedOption(option, length);
        } else if (input.readableBytes() < OPTION_HEADER_BYTES + length) {
            return Step.NEED_INPUT;
        } else {
            byte[] payload = new byte[(int) length];
            input.skipBytes(OPTION_HEADER_BYTES).readBytes(payload);
            answering = true;
            if (security.isEncrypted() && !tlsStarted) {
                handleOptionBeforeTls(option, payload, input.isReadable());
            } else {
                handleOption(option, payload);
            }
        }
        return Step.PAUSE;
    }

    private void rejectOversizedOption(int option, long length) {
        answering = true;
        if (option == Protocol.OPT_EXPORT_NAME) {
            channel.close();
            return;
        }
        String message = "option length=%d exceeds the limit of %d bytes".formatted(length, MAX_OPTION_BYTES);
        sendLastAnswer(OptionReplies.encodeError(option, Protocol.REP_ERR_TOO_BIG, message));
    }

    /** The protocol's FORCEDTLS mode. Input that follows STARTTLS in plaintext must never count as authenticated. */
    private void handleOptionBeforeTls(int option, byte[] payload, boolean hasMoreInput) {
        boolean fixedNewstyle = clientFlags != null && (clientFlags & Protocol.FLAG_FIXED_NEWSTYLE) != 0;
        if (!fixedNewstyle || option == Protocol.OPT_EXPORT_NAME || (option == Protocol.OPT_STARTTLS && hasMoreInput)) {
            channel.close();
        } else if (option == Protocol.OPT_ABORT) {
            handleOption(option, payload);
        } else if (option != Protocol.OPT_STARTTLS) {
            sendError(option, Protocol.REP_ERR_TLS_REQD, "this server requires TLS and a client certificate");
        } else if (payload.length > 0) {
            sendMalformedError(option);
        } else {
            sendAnswer(OptionReplies.encodeAck(option));
            security.secureAcceptedChannel(channel);
            channel.pipeline().addFirst(new CloseNotifyGate(connection::hasFinalRequest));
            tlsStarted = true;
        }
    }

    private void handleOption(int option, byte[] payload) {
        switch (option) {
            case Protocol.OPT_EXPORT_NAME -> attachExport(option, new String(payload, StandardCharsets.UTF_8));
            case Protocol.OPT_ABORT -> sendLastAnswer(OptionReplies.encodeAck(option));
            case Protocol.OPT_STARTTLS ->
                sendError(
                        option,
                        tlsStarted ? Protocol.REP_ERR_INVALID : Protocol.REP_ERR_POLICY,
                        tlsStarted ? "TLS is already in use" : "this node has no tls_directory");
            case Protocol.OPT_LIST, Protocol.OPT_STRUCTURED_REPLY -> handleEmptyOption(option, payload);
            case Protocol.OPT_INFO, Protocol.OPT_GO -> handleInfo(option, OptionPayload.parseInfo(payload));
            case Protocol.OPT_LIST_META_CONTEXT, Protocol.OPT_SET_META_CONTEXT ->
                handleMetaContext(option, OptionPayload.parseMetaContext(payload));
            default -> sendError(option, Protocol.REP_ERR_UNSUP, "option=%d is not supported".formatted(option));
        }
    }

    private void handleEmptyOption(int option, byte[] payload) {
        if (payload.length > 0) {
            sendError(option, Protocol.REP_ERR_INVALID, "option=%d takes no payload".formatted(option));
        } else if (option == Protocol.OPT_LIST) {
            cancelTimeout();
            listExports(0, security.getPeerGrants(channel), new ArrayList<>());
        } else {
            structuredReplies = true;
            sendAnswer(OptionReplies.encodeAck(option));
        }
    }

    /** Visits the shards one after another, so {@code exportNames} is used by one thread at a time. */
    private void listExports(int shardIndex, CertificateGrants grants, List<String> exportNames) {
        if (shardIndex == shards.size()) {
            acceptor.execute(() -> sendAnswer(
                    OptionReplies.encodeExportList(exportNames.stream().sorted().toList())));
            return;
        }
        ShardEndpoint shard = shards.get(shardIndex);
        shard.loop()
                .execute(() -> shard.gateway().listExports(exports -> {
                    exports.stream()
                            .filter(export -> grants.allowsGroup(export.groupName()))
                            .forEach(export -> exportNames.add(export.toString()));
                    listExports(shardIndex + 1, grants, exportNames);
                }));
    }

    private void handleMetaContext(int option, @Nullable OptionPayload payload) {
        boolean selecting = option == Protocol.OPT_SET_META_CONTEXT;
        if (selecting) {
            contextsByExport = Map.of();
        }
        if (payload == null) {
            sendMalformedError(option);
            return;
        }
        if (selecting && !structuredReplies) {
            sendError(option, Protocol.REP_ERR_INVALID, "meta contexts require structured replies");
            return;
        }
        List<String> queries = payload.queries();
        List<MetaContext> contexts = new ArrayList<>();
        if (queries.contains(Protocol.ALLOCATION_CONTEXT)
                || (!selecting && (queries.isEmpty() || queries.contains("base:")))) {
            contexts.add(MetaContext.ALLOCATION);
        }
        Runnable sendContexts = () -> {
            if (selecting) {
                contextsByExport = Map.of(payload.exportName(), contexts);
            }
            sendAnswer(OptionReplies.encodeMetaContexts(option, contexts));
        };
        ExportName earlier = MetaContext.findEarlierExport(ExportName.parseName(payload.exportName()), queries);
        if (earlier == null || !security.getPeerGrants(channel).allowsGroup(earlier.groupName())) {
            sendContexts.run();
            return;
        }
        // A backup program makes a full copy if the bitmap is not offered, and fails if it cannot be read.
        cancelTimeout();
        ShardEndpoint shard = shards.get(earlier.getShardIndex());
        shard.loop()
                .execute(() -> shard.gateway().describeDisk(earlier, connection.getClientAddress(), result -> {
                    if (result instanceof AttachResult.Attached(var handle)) {
                        handle.closeHandle();
                        contexts.add(new MetaContext(earlier.backupId()));
                    }
                    acceptor.execute(sendContexts);
                }));
    }

    private void handleInfo(int option, @Nullable OptionPayload payload) {
        if (payload == null) {
            sendMalformedError(option);
        } else {
            attachExport(option, payload.exportName());
        }
    }

    private void attachExport(int option, String exportName) {
        ExportName export = ExportName.parseName(exportName);
        if (export == null) {
            refuseExport(
                    option,
                    Protocol.REP_ERR_UNKNOWN,
                    "export name \"%.200s\" is invalid: use %s".formatted(exportName, ExportName.SYNTAX));
            return;
        }
        if (!security.getPeerGrants(channel).allowsGroup(export.groupName())) {
            refuseExport(
                    option,
                    Protocol.REP_ERR_POLICY,
                    "the client certificate does not allow group \"%s\"".formatted(export.groupName()));
            return;
        }
        cancelTimeout();
        ShardEndpoint shard = shards.get(export.getShardIndex());
        var features = new Features(structuredReplies, contextsByExport.getOrDefault(exportName, List.of()));
        String subject = connection.findCertificateSubject();
        Consumer<AttachResult> handleResult = result -> acceptor.execute(() -> {
            switch (result) {
                case AttachResult.Refused(var message) -> refuseExport(option, Protocol.REP_ERR_UNKNOWN, message);
                case AttachResult.Attached(var handle) -> acceptExport(option, shard, handle, features);
            }
        });
        shard.loop().execute(() -> {
            if (option == Protocol.OPT_INFO) {
                shard.gateway().describeDisk(export, connection.getClientAddress(), handleResult);
            } else {
                shard.gateway()
                        .attachDisk(
                                export,
                                connection.getClientAddress(),
                                subject,
                                result -> retainBackups(result, features, handleResult));
            }
        });
    }

    /** Runs on the shard's loop. */
    private static void retainBackups(AttachResult result, Features features, Consumer<AttachResult> callback) {
        if (!(result instanceof AttachResult.Attached(var handle))) {
            callback.accept(result);
            return;
        }
        String sinceBackupId = features.metaContexts().stream()
                .map(MetaContext::sinceBackupId)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        handle.retainBackups(sinceBackupId, areStored -> {
            if (!areStored) {
                handle.closeHandle();
            }
            callback.accept(
                    areStored
                            ? result
                            : new AttachResult.Refused(
                                    "the backup, or the earlier one of its bitmap, has been deleted"));
        });
    }

    /** EXPORT_NAME has no error reply. */
    private void refuseExport(int option, int errorType, String message) {
        if (option == Protocol.OPT_EXPORT_NAME) {
            channel.close();
        } else {
            sendError(option, errorType, message);
        }
    }

    private void acceptExport(int option, ShardEndpoint shard, DiskHandle handle, Features features) {
        int flags = features.getTransmissionFlags(handle.isReadOnly());
        boolean padded = clientFlags == null || (clientFlags & Protocol.FLAG_NO_ZEROES) == 0;
        ByteBuf answer = option == Protocol.OPT_EXPORT_NAME
                ? OptionReplies.encodeExportNameReply(handle.getSizeBytes(), flags, padded)
                : OptionReplies.encodeExportInfo(option, handle.getSizeBytes(), flags);
        if (option == Protocol.OPT_INFO || !channel.isOpen()) {
            shard.loop().execute(handle::closeHandle);
            sendAnswer(answer);
            return;
        }

        connection.addEndListener(hasReceivedDisconnect ->
                shard.loop().execute(hasReceivedDisconnect ? handle::closeHandle : handle::abortHandle));
        channel.closeFuture().addListener(_ -> shard.loop().execute(connection::recordEnd));
        shard.loop().adoptChannel(channel, () -> {
            connection.setHalfClosedInput(shard.halfClosedInput());
            channel.writeAndFlush(answer);
            new Transmission(connection, shard, handle, features).startPhase();
        });
    }

    private void sendMalformedError(int option) {
        sendError(option, Protocol.REP_ERR_INVALID, "the lengths within option=%d are inconsistent".formatted(option));
    }

    private void sendError(int option, int errorType, String message) {
        sendAnswer(OptionReplies.encodeError(option, errorType, message));
    }

    /** The client must read the answer and send its next option within the timeout. */
    private void sendAnswer(ByteBuf answer) {
        cancelTimeout();
        Runnable closeChannel = channel::close;
        timeout = channel.eventLoop().schedule(closeChannel, clientTimeout.toMillis(), TimeUnit.MILLISECONDS);
        channel.writeAndFlush(answer)
                .addListener(_ -> acceptor.execute(() -> {
                    answering = false;
                    connection.processInput();
                }));
    }

    private void sendLastAnswer(ByteBuf answer) {
        channel.writeAndFlush(answer).addListener(ChannelFutureListener.CLOSE);
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }
}
