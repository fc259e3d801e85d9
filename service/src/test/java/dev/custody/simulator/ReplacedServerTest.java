package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.model.ClientEntries;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerAction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server without an instance number must not write again after its successor has, and one server must be able to reconnect. */
final class ReplacedServerTest {
    private static final String FIRST_HOST = "192.0.2.1";
    private static final String SECOND_HOST = "192.0.2.2";

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;

    @ParameterizedTest
    @CsvSource({"@1, 0", "@1, 1", "'', 1"})
    void fencesTheHostOfAReplacedServerUntilAClear(String suffix, int successorNodeIndex) {
        connectAndWrite(0, FIRST_HOST, suffix);
        connectAndWrite(successorNodeIndex, SECOND_HOST, suffix);
        pair.restartRegion(north, _ -> {});

        var returned = new ClientConnection(north, 2, FIRST_HOST, suffix);
        assertThat(returned.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
        assertThat(north.awaitStatus(GROUP_NAME).clientEntries().fenced()).startsWith(FIRST_HOST + " (disk data");
        connectAndWrite(1, SECOND_HOST, suffix).sendDisconnect();
        assertThat(north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.CLIENTS_ATTACHED);

        returned.closeSocket();
        north.clearAttachments(GROUP_NAME);
        connectAndWrite(0, FIRST_HOST, suffix);
    }

    @Test
    void fencesAReplacedServerFromItsOtherDiskAndAdmitsItsSuccessorThere() {
        ExportName otherDisk = ExportName.parseName(GROUP_NAME + "/log@1");
        var replaced = new ClientConnection(north, 0, FIRST_HOST, null, otherDisk);
        assertThat(replaced.writeByte(0)).isNull();
        connectAndWrite(0, FIRST_HOST, "@1");
        var successor = new ClientConnection(north, 1, SECOND_HOST, null, otherDisk);
        connectAndWrite(1, SECOND_HOST, "@1");

        assertThat(replaced.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);

        // The refused write has replaced the disk's session, so the successor must reconnect.
        assertThat(successor.writeByte(0)).isEqualTo(DiskError.STALE_ATTACHMENT);
        assertThat(new ClientConnection(north, 1, SECOND_HOST, null, otherDisk).writeByte(0))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {SECOND_HOST, ClientConnection.UNIX_SOCKET})
    void fencesAReplacedServerOfAUnixSocket(String successorHost) {
        connectAndWrite(0, ClientConnection.UNIX_SOCKET, "@1").closeSocket();
        connectAndWrite(0, ClientConnection.UNIX_SOCKET, "@1");
        connectAndWrite(1, successorHost, "@1");

        assertThat(new ClientConnection(north, 0, ClientConnection.UNIX_SOCKET, "@1").writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);

        connectAndWrite(1, successorHost, "@1");
    }

    @Test
    void disconnectOfAToolDoesNotAdmitTheReplacedServerOfItsHost() {
        assertThat(writeAfterReadingConnectionAndSuccessor()).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    @ExpectedToFail(
            value = "a tool on the host of a paused server sends the same requests from the same address",
            withExceptions = AssertionError.class)
    void admitsAServerThatSentDisconnectOnAConnectionWithoutWrites() {
        assertThat(writeAfterReadingConnectionAndSuccessor()).isNull();
    }

    private DiskError writeAfterReadingConnectionAndSuccessor() {
        connectAndWrite(0, FIRST_HOST, "@1").closeSocket();
        var reader = new ClientConnection(north, 0, FIRST_HOST, "@1");
        reader.readByte(0);
        reader.sendDisconnect();
        connectAndWrite(1, SECOND_HOST, "@1").sendDisconnect();
        return new ClientConnection(north, 0, FIRST_HOST, "@1").writeByte(0);
    }

    @Test
    void replacedServerCannotTakeItsSuccessorsHandover() {
        connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection successor = connectAndWrite(1, SECOND_HOST, "@1");
        String nodeName = north.region().listNodes().getFirst().getName();
        assertThat(new MigrationFixture(north).changeServer(ServerAction.DECLARE_HANDOVER, nodeName))
                .isNull();

        assertThat(new ClientConnection(north, 0, FIRST_HOST, "@1").isAttached())
                .isFalse();

        var target = new ClientConnection(north, 0, "192.0.2.3", "@1");
        assertThat(successor.writeByte(0)).isNull();
        assertThat(target.writeByte(0)).isNull();
    }

    @Test
    void fencesAReplacedServerFromItsOtherDiskAlthoughItArrivedByAHandover() {
        connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection logDisk = migrateServer(1, SECOND_HOST);

        connectAndWrite(2, "192.0.2.3", "@1");

        assertThat(logDisk.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void fencesAMigratedServerFromItsOtherDiskAfterItHasReconnectedToOne() {
        connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection logDisk = migrateServer(1, SECOND_HOST);
        connectAndWrite(2, SECOND_HOST, "@1");

        connectAndWrite(2, "192.0.2.3", "@1");

        assertThat(logDisk.writeByte(0)).isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    void migratedServerKeepsItsOtherDiskAfterItReconnectsToOne() {
        connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection logDisk = migrateServer(1, SECOND_HOST);

        connectAndWrite(2, SECOND_HOST, "@1");

        assertThat(logDisk.writeByte(0)).isNull();
    }

    /** The target writes both disks. Returns its connection to the disk {@code log}. */
    private ClientConnection migrateServer(int nodeIndex, String host) {
        String nodeName = north.region().listNodes().get(nodeIndex).getName();
        assertThat(new MigrationFixture(north).changeServer(ServerAction.DECLARE_HANDOVER, nodeName))
                .isNull();
        var logDisk = new ClientConnection(north, nodeIndex, host, null, ExportName.parseName(GROUP_NAME + "/log@1"));
        connectAndWrite(nodeIndex, host, "@1");
        assertThat(logDisk.writeByte(0)).isNull();
        return logDisk;
    }

    @Test
    void tellsTwoServersOfOneAddressApartByTheirCertificates() {
        assertThat(new ClientConnection(north, 0, FIRST_HOST, "CN=a", "@1").writeByte(0))
                .isNull();
        assertThat(new ClientConnection(north, 1, FIRST_HOST, "CN=b", "@1").writeByte(0))
                .isNull();

        assertThat(new ClientConnection(north, 2, FIRST_HOST, "CN=a", "@1").writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fencesAServerThatReturnsWhileItsSuccessorOnTheSameHostIsConnected(int successorNodeIndex) {
        ClientConnection replaced = connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection successor = connectAndWrite(successorNodeIndex, FIRST_HOST, "@1");
        assertThat(replaced.writeByte(0)).isNotNull();

        assertThat(new ClientConnection(north, 0, FIRST_HOST, "@1").writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);

        assertThat(successor.writeByte(0)).isNull();
        successor.sendDisconnect();
        assertThat(new ClientConnection(north, 2, FIRST_HOST, "@1").writeByte(0))
                .isEqualTo(DiskError.STALE_CLIENTS);
    }

    @Test
    @ExpectedToFail(
            value = "one client that reconnects twice sends the same requests from the same address",
            withExceptions = AssertionError.class)
    void fencesAServerOfTheSameHostThatLostItsConnectionBeforeItsSuccessorWrote() {
        connectAndWrite(0, FIRST_HOST, "@1").closeSocket();
        connectAndWrite(1, FIRST_HOST, "@1");

        assertThat(new ClientConnection(north, 0, FIRST_HOST, "@1").writeByte(0))
                .isNotNull();
    }

    @Test
    void oneServerReconnectsThroughAnyNodeAlthoughItsOldConnectionsStayOpen() {
        for (int connectionIndex = 0; connectionIndex < 7; connectionIndex++) {
            connectAndWrite(connectionIndex % 3, FIRST_HOST, "@1");
        }
    }

    @Test
    @ExpectedToFail(value = "its half-open connection looks like a successor", withExceptions = AssertionError.class)
    void oneServerReconnectsAfterALateWriteAndAHalfOpenConnection() {
        ClientConnection abandoned = connectAndWrite(0, FIRST_HOST, "@1");
        connectAndWrite(0, FIRST_HOST, "@1");
        assertThat(abandoned.writeByte(0)).isNotNull();
        abandoned.closeSocket();

        connectAndWrite(0, FIRST_HOST, "@1");
    }

    @Test
    void oneServerReturnsToTheNodeOfItsLateWrite() {
        ClientConnection abandoned = connectAndWrite(0, FIRST_HOST, "@1");
        ClientConnection second = connectAndWrite(1, FIRST_HOST, "@1");
        assertThat(abandoned.writeByte(0)).isNotNull();
        second.closeSocket();

        connectAndWrite(0, FIRST_HOST, "@1");
        connectAndWrite(0, FIRST_HOST, "@1");
    }

    @Test
    void serverThatHasSentDisconnectCanStartOnItsFormerHostAgain() {
        connectAndWrite(0, FIRST_HOST, "@1").sendDisconnect();
        connectAndWrite(1, SECOND_HOST, "@1").sendDisconnect();

        connectAndWrite(0, FIRST_HOST, "@1");

        assertThat(north.awaitStatus(GROUP_NAME).clientEntries()).isEqualTo(ClientEntries.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@3", "@1/7"})
    void fencedHostStartsAServerWithANewEpochOrAnInstanceNumber(String suffix) {
        connectAndWrite(0, FIRST_HOST, "@1");
        connectAndWrite(1, SECOND_HOST, "@1");
        pair.runJob(north, JobAction.TAKEOVER);

        connectAndWrite(0, FIRST_HOST, suffix);
    }

    private ClientConnection connectAndWrite(int nodeIndex, String host, String suffix) {
        var connection = new ClientConnection(north, nodeIndex, host, suffix);
        assertThat(connection.writeByte(0)).isNull();
        return connection;
    }
}
