package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.PeerDirectoryMessage;
import dev.custody.control.RegionIdentity;
import dev.custody.formats.GoldenFiles;
import dev.custody.group.peer.PathMessage;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.rpc.AttachedClient;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.ExternalClient;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.Layout;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.link.Arrivals;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.Extent;
import dev.custody.model.GroupSpec;
import dev.custody.model.HandoverStatus;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.LogPosition;
import dev.custody.model.Reprotection;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerCondition;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStatus;
import dev.custody.node.NodeMessages;
import dev.custody.replication.PayloadEncoding;
import dev.custody.replication.ReplicationMessage;
import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerMessage;
import dev.custody.simulator.MessageSamples;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.HoleCheck;
import dev.custody.storage.LogEntry;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Decodes mutations of real messages with the production codec, which must refuse them without exhausting memory. */
@Tag("fuzz")
final class MessageFuzzTest {
    private static final WireCodec CODEC = new WireCodec(NodeMessages.TYPES);
    private static final Map<String, Message> SAMPLES = collectSamples();

    @Test
    void decodesEverySampleToTheSameMessage() {
        SAMPLES.forEach((recordNames, message) -> {
            byte[] bytes = CODEC.encodeMessage(message);
            assertThat(CODEC.encodeMessage(CODEC.decodeMessage(bytes)))
                    .as(recordNames)
                    .isEqualTo(bytes);
        });
    }

    static List<Path> listGoldenFiles() throws IOException {
        return GoldenFiles.listFiles(
                "messages.base64",
                () -> SAMPLES.values().stream()
                        .map(message -> Base64.getEncoder().encodeToString(CODEC.encodeMessage(message)))
                        .toList());
    }

    /** A field that was added since must be optional, and is not sent while it has its default value. */
    @ParameterizedTest
    @MethodSource("listGoldenFiles")
    void decodesReleasedMessagesAndEncodesThemUnchanged(Path goldenFile) throws IOException {
        assertThat(Files.readAllLines(goldenFile))
                .isNotEmpty()
                .map(Base64.getDecoder()::decode)
                .allSatisfy(bytes -> assertThat(CODEC.encodeMessage(CODEC.decodeMessage(bytes)))
                        .isEqualTo(bytes));
    }

    @Test
    void decodesOrRefusesEveryMutation() {
        SAMPLES.forEach((recordNames, message) -> {
            byte[] bytes = CODEC.encodeMessage(message);
            int refusalCount = 0;
            for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
                try {
                    CODEC.decodeMessage(ByteMutator.mutateBytes(bytes, new SplittableRandom(seed)));
                } catch (DecoderException _) {
                    refusalCount++;
                } catch (RuntimeException exception) {
                    throw new AssertionError("sample=%s, seed=%d".formatted(recordNames, seed), exception);
                }
            }
            // A message without fields is too short for ByteMutator to change.
            if (message.getClass().getRecordComponents().length > 0) {
                assertThat(refusalCount).as("refusals of %s", recordNames).isPositive();
            }
        });
    }

    /** The simulator has no server supervisor, pairing or damaged block, so their messages are built here. */
    private static Map<String, Message> collectSamples() {
        UUID id = new UUID(1, 2);
        var version = new DirectiveVersion(1, 2, 0);
        var server = new ServerSpec(
                "db",
                1,
                "process",
                Map.of("port", "1"),
                Map.of("north", "north-1"),
                List.of(new DiskSpec("data", 512)));
        var assignments =
                List.of(new ServerMessage.Assignment(server, ServerMessage.Action.RUN, Map.of("data", id), id));
        var spec = new GroupSpec("g", 1, 1, GroupSpec.RpoPolicy.REPORT, Map.of(), List.of(server));
        var handover = new HandoverStatus("r", HandoverStatus.Kind.LIVE, "a", HandoverStatus.Phase.PENDING, "");
        var range = new DamagedBlocks(1, 0, 1);
        var blocks = BlockBatch.create(List.of(new Extent(0, 1, false)), new byte[Blocks.BLOCK_BYTES]);
        return MessageSamples.captureMessages(
                NodeMessages.TYPES,
                List.of(
                        new MirrorMessage.PlainChunkRequest(id, id, 1),
                        new MirrorMessage.QueryReceipt(id),
                        new ServerMessage.FreezeOrder(1, id, server),
                        new ServerMessage.FreezeQuery(1, id, "db"),
                        new ServerMessage.FreezeAnswer(1, "exit code 1"),
                        new ServerMessage.ThawOrder(1),
                        new MirrorMessage.LeaseGrant(new MirrorMessage.LeaseRequest(id, 1, 1)),
                        new ReplicationMessage.PayloadProbe(id, 1, 1, 1),
                        new ReplicationMessage.PayloadEnd(
                                new ReplicationMessage.PayloadRequest(id, 1, id, 1, 1, TestNode.BULK_FLOW, false), 1),
                        new ReplicationMessage.EncodedPayload(
                                new ReplicationMessage.PayloadRequest(id, 1, id, 1, 1, TestNode.BULK_FLOW, true),
                                1,
                                new PayloadEncoding(
                                        new byte[1],
                                        1,
                                        List.of(new Extent(0, 1, false)),
                                        2,
                                        List.of(new Extent(1, 2, false)))),
                        new ReplicationMessage.RepairDelay(id, range),
                        new ReplicationMessage.HandoverRequest(id, 1),
                        new ReplicationMessage.ContinuationRequest(id, new LogPosition(1, 2)),
                        new ReplicationMessage.Continuation(
                                id, new LogPosition(1, 2), List.of(new LogEntry(1, 3, new byte[] {1}, null))),
                        new GroupMessage.Call(
                                id,
                                1,
                                new GroupRequest.Change(
                                        new GroupRequest.Attempt("r", 1, 1, 1, 0, "o", false),
                                        JobAction.HOLD_BACKUP,
                                        JobTarget.selectBackup("b"),
                                        false)),
                        new RelayMessage.Envelope(RawPeer.ID, "a", TestNode.BULK_FLOW, new byte[] {1, 2, 3}),
                        new RelayMessage.RouteProbe(RawPeer.ID, "a", true),
                        new PathMessage.LinkAnswer(true, List.of("south-1"), true),
                        new GroupMessage.SpaceReservation(id, 1, 1, false),
                        new GroupMessage.SpaceAnswer(1, -1, false, false),
                        new GroupMessage.ClientsQuery(1, "g"),
                        new ServerMessage.LogQuery(1, "g", "db"),
                        new ServerMessage.LogAnswer(1, new ServerLogs("a", "b")),
                        new GroupMessage.Call(id, 1, new GroupRequest.ReadServerLogs("db")),
                        new GroupMessage.Response(id, 1, new GroupReply.Logs(new ServerLogs("a", "b"))),
                        new GroupMessage.Call(id, 1, new GroupRequest.ListServers()),
                        new GroupMessage.Response(
                                id,
                                1,
                                new GroupReply.Servers(
                                        List.of(new ServerStatus("g", "db", "vm", "a", null, handover, true)), 1)),
                        new GroupMessage.Call(
                                id,
                                1,
                                new GroupRequest.ChangeServer(
                                        "db", ServerAction.MIGRATE, "a", "r", 1, false, 2L, true)),
                        new GroupMessage.Response(id, 1, new GroupReply.ServerChanged("a")),
                        new GroupMessage.Call(id, 1, new GroupRequest.DetachWriter(1)),
                        new GroupMessage.Call(
                                id, 1, new GroupRequest.AwaitAdmission(new Attachment(0, 512, 0, null), true)),
                        new GroupMessage.ClientsAnswer(
                                1,
                                List.of(new AttachedClient(
                                        "g",
                                        "data",
                                        "g/data",
                                        true,
                                        false,
                                        "local",
                                        1L,
                                        new ExternalClient(1, "a", 1L, true, 2L)))),
                        new GroupMessage.Call(
                                id,
                                1,
                                new GroupRequest.CreateClone(
                                        "r", "o", "g", "b", Layout.create(spec), false, 1, true, 4096)),
                        new GroupMessage.Call(id, 1, new GroupRequest.ReleaseOrigin("r")),
                        new GroupMessage.Call(id, 1, new GroupRequest.CheckOrigin("r")),
                        new GroupMessage.Call(
                                id, 1, new GroupRequest.RetainDisk(new DiskSource("g.b", "data"), "g", "r")),
                        new GroupMessage.Response(
                                id, 1, new GroupReply.RetainedDisk(CommandResults.createDone("", 1), 1, 512, 512)),
                        new GroupMessage.Call(
                                id, 1, new GroupRequest.ListBackupChanges(new Attachment(0, 512, 0, "b"), 0)),
                        new GroupMessage.Call(id, 1, new GroupRequest.PrioritizeResync("r", 1, 1)),
                        new GroupMessage.Call(id, 1, new GroupRequest.GetResyncProgress("r", 1)),
                        new GroupMessage.Response(new UUID(1, 2), 1, new GroupReply.Acknowledged()),
                        new GroupMessage.Response(
                                new UUID(1, 2),
                                1,
                                new GroupReply.ResyncProgress(
                                        true,
                                        false,
                                        2,
                                        1,
                                        new RateHistory(List.of(1L)),
                                        new Arrivals(2, 1, 2, 1),
                                        1,
                                        Reprotection.RESYNCING)),
                        new ReplicationMessage.RepairRequest(id, range, 1),
                        new ReplicationMessage.RepairRefusal(id, range, true),
                        new ReplicationMessage.ExtentRequest(
                                id, new HoleCheck.Query(1, new Extent(1, 2, false), 1), 1, 1),
                        new ReplicationMessage.ExtentReply(
                                id,
                                new HoleCheck.Query(1, new Extent(1, 2, false), 1),
                                List.of(new Extent(1, 2, false)),
                                2,
                                1,
                                1),
                        new ReplicationMessage.CopyQuery(1, List.of(id)),
                        new ReplicationMessage.CopyAnswer(1, 1, List.of()),
                        new ReplicationMessage.CopyProbe(id, 1, 1, 1, 1),
                        new ReplicationMessage.DiscardCopy(id, 1, 1, 1),
                        new ReplicationMessage.RepairBlocks(id, range, 1, blocks, 1, 1),
                        new ServerMessage.ServerDirective(
                                id,
                                "orders",
                                version,
                                9,
                                1,
                                assignments,
                                ServerMessage.Action.STOP,
                                List.of(new ServerMessage.StopOrder(id, true)),
                                version,
                                Map.of(),
                                List.of("db"),
                                List.of()),
                        new ServerMessage.ServerReport(
                                id,
                                version,
                                9,
                                true,
                                List.of("db"),
                                false,
                                List.of(new ServerMessage.StartRequest("web", id)),
                                List.of(ServerCondition.createUnreported("web", "north-1")),
                                Map.of("app", id),
                                List.of(new ServerMessage.MigrationReport(
                                        1, new ServerMessage.MigrationEndpoint("a", "b"), true, "c", "d")),
                                Map.of("db", "e"),
                                Map.of()),
                        new PeerDirectoryMessage(new RegionIdentity(
                                "north",
                                id,
                                Map.of("north-1", "127.0.0.1:1"),
                                List.of("127.0.0.1:2"),
                                List.of(id),
                                1))));
    }
}
