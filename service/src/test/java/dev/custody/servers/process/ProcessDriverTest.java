package dev.custody.servers.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.model.DiskSpec;
import dev.custody.model.DriverType;
import dev.custody.model.ServerSpec;
import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerDriver;
import dev.custody.servers.ServerDriver.State;
import dev.custody.servers.ServerInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessDriverTest {
    private static final ProcessRecord.Driver RECORDED_DRIVER = new ProcessRecord.Driver(1000, null, null);

    private final ServerInstance instance = new ServerInstance(
            UUID.randomUUID(),
            "orders",
            "db",
            "test",
            7,
            new DirectiveVersion(1, 2, 0),
            List.of("data"),
            new ServerInstance.Definition(Map.of("port", "5432"), new UUID(1, 2)));

    @TempDir
    Path dataDirectory;

    @AfterEach
    void killRemainingProcesses() throws IOException {
        for (long pid : listPids()) {
            ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void passesIdentityDisksAndParametersAsLiteralVariables() throws IOException {
        ProcessDriver driver = openDriver("env");
        driver.startInstance(instance, createServer(Map.of("LD_PRELOAD", "x", "a=b", "$(id) 'c' ; d")));
        waitForState(driver, State.EXITED);

        assertThat(Files.readAllLines(dataDirectory.resolve("servers/orders/db.log")))
                .contains(
                        "CUSTODY_GROUP=orders",
                        "CUSTODY_SERVER=db",
                        "CUSTODY_REGION=north",
                        "CUSTODY_EPOCH=7",
                        "CUSTODY_DISK_COUNT=1",
                        "CUSTODY_DISK_0_NAME=data",
                        "CUSTODY_DISK_0_URL=nbd://127.0.0.1:1/orders/data@7/" + instance.instanceId(),
                        "CUSTODY_PARAMETER_LD_PRELOAD=x",
                        "CUSTODY_PARAMETER_A_B=$(id) 'c' ; d")
                .doesNotContain("LD_PRELOAD=x");
        assertThat(dataDirectory.resolve("servers/orders/db.process")).doesNotExist();
    }

    @Test
    void startsNothingWithCollidingParametersOrUnknownDriver() throws IOException {
        ProcessDriver driver = openDriver("sleep", "60");
        ProcessDriver emptyDriver =
                ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> Map.of());

        assertThatThrownBy(() -> driver.startInstance(instance, createServer(Map.of("a-b", "1", "a_b", "2"))))
                .hasMessageContaining("CUSTODY_PARAMETER_A_B");
        assertThatThrownBy(() -> emptyDriver.startInstance(instance, createServer(Map.of())))
                .hasMessageContaining("driver=test");
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @Test
    void adoptsAndStopsProcessInItsOwnSession() throws IOException {
        long pid = startSessionLeader(openDriver("sleep", "60"));

        ProcessDriver restartedDriver = openDriver("false");
        assertThat(restartedDriver.listAdoptedInstances()).containsExactly(instance);
        assertThat(restartedDriver.inspectInstance(instance)).isEqualTo(State.RUNNING);
        assertThat(listPids()).containsExactly(pid);

        restartedDriver.requestStop(instance);
        waitForState(restartedDriver, State.EXITED);
        assertThat(listPids()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"intact", "deleted", "restored"})
    void adoptsStopRequestWithoutRepeatingSigterm(String recordState) throws IOException {
        Path directory = dataDirectory.resolve("servers/orders");
        Path recordFile = directory.resolve("db.process");
        ProcessDriver driver = openDriver("sh", "-c", """
            trap 'echo TERM >> signals' TERM
            touch ready
            until [ -e exit ]; do sleep 0.05; done
            """);
        driver.startInstance(instance, createServer(Map.of()));
        await().until(() -> Files.exists(directory.resolve("ready")));
        byte[] earlierRecord = Files.readAllBytes(recordFile);
        assertThat(openDriver("false").wasStopRequested(instance)).isFalse();
        driver.requestStop(instance);
        await().until(() -> Files.exists(directory.resolve("signals")));
        if (!recordState.equals("intact")) {
            Files.delete(recordFile);
        }
        if (recordState.equals("restored")) {
            Files.write(recordFile, earlierRecord);
        }

        ProcessDriver restartedDriver = openDriver("false");
        assertThat(restartedDriver.wasStopRequested(instance)).isTrue();
        restartedDriver.requestStop(instance);
        Files.createFile(directory.resolve("exit"));
        waitForState(restartedDriver, State.EXITED);

        assertThat(Files.readAllLines(directory.resolve("signals"))).containsExactly("TERM");
    }

    @Test
    void sendsSigtermIfNodeCrashedBetweenRecordAndSignal() throws IOException {
        startSessionLeader(openDriver("sleep", "60"));
        var store = new ProcessRecordStore(dataDirectory);
        ProcessRecord earlierReleaseRecord = store.createRecord(instance, RECORDED_DRIVER);
        assertThat(openDriver("false").wasStopRequested(instance)).isFalse();
        store.deleteRecord(instance);
        store.updateRecord(earlierReleaseRecord.withStopPhase(ProcessRecord.StopPhase.REQUESTED));

        ProcessDriver restartedDriver = openDriver("false");
        assertThat(restartedDriver.wasStopRequested(instance)).isTrue();
        restartedDriver.requestStop(instance);

        waitForState(restartedDriver, State.EXITED);
    }

    @Test
    void refusesARecordWithoutDriverOnlyWhileItsProcessRuns() throws IOException {
        long pid = startSessionLeader(openDriver("sleep", "60"));
        new ProcessRecordStore(dataDirectory).createRecord(instance, null);

        assertThatThrownBy(() -> ProcessDriver.checkAdoption(dataDirectory))
                .hasMessageContaining("server db of group orders");
        assertThatThrownBy(() -> openDriver("false")).hasMessageContaining("0.2.0 or earlier");

        ProcessHandle.of(pid).orElseThrow().destroy();
        await().until(() -> listPids().isEmpty());
        assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
    }

    @Test
    void adoptsProcessWhosePidWasNeverRecorded() throws IOException {
        long pid = startSessionLeader(openDriver("sleep", "60"));
        new ProcessRecordStore(dataDirectory).createRecord(instance, RECORDED_DRIVER);

        assertThat(openDriver("false").inspectInstance(instance)).isEqualTo(State.RUNNING);
        assertThat(listPids()).containsExactly(pid);
    }

    /** {@code env -i} stands for a server that overwrites its environment with a process title. */
    @Test
    void adoptsAndStopsProcessAfterDataDirectoryWasWiped() throws IOException {
        long pid = startSessionLeader(openDriver("env", "-i", "sleep", "60"));
        Files.delete(dataDirectory.resolve("servers/orders/db.process"));
        Files.delete(dataDirectory.resolve("servers/orders/db.log"));
        Files.delete(dataDirectory.resolve("servers/orders"));

        assertThat(ProcessDriver.listManagedProcesses(dataDirectory.resolve("other-node")))
                .isEmpty();
        ProcessDriver restartedDriver = openDriver("false");
        assertThat(restartedDriver.listAdoptedInstances()).containsExactly(instance);
        assertThat(listPids()).containsExactly(pid);
        assertThat(dataDirectory.resolve("servers/orders"))
                .as("the working directory of probes and freezes")
                .isDirectory();

        restartedDriver.requestStop(instance);
        waitForState(restartedDriver, State.EXITED);
        assertThat(ProcessStatus.listLiveProcesses()).noneMatch(process -> process.pid() == pid);
    }

    @Test
    void adoptsRunningProcessInsteadOfRecordRestoredFromOldMedia() throws IOException {
        startSessionLeader(openDriver("sleep", "60"));
        new ProcessRecordStore(dataDirectory)
                .createRecord(
                        new ServerInstance(
                                UUID.randomUUID(), "orders", "db", "test", 5, instance.version(), List.of(), null),
                        null);

        assertThat(openDriver("false").listAdoptedInstances()).containsExactly(instance);
    }

    @Test
    void forgetsRecordOfProcessThatNeverStarted() throws IOException {
        new ProcessRecordStore(dataDirectory).createRecord(instance, RECORDED_DRIVER);

        assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
    }

    @Test
    void neverAdoptsAnotherProcessWithRecordedPid() throws IOException {
        Process unrelated = new ProcessBuilder("setsid", "sleep", "60").start();
        try {
            ProcessStatus status = ProcessStatus.findProcess(unrelated.pid());
            var earlierProcess =
                    new ProcessStatus(status.pid(), 1, status.pid(), status.startTicks() - 1, false, false);
            var store = new ProcessRecordStore(dataDirectory);
            store.updateRecord(store.createRecord(instance, RECORDED_DRIVER).withLeader(earlierProcess));

            assertThat(listPids()).isEmpty();
            assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    /** The reader stands for a backup program, whose next free descriptor happens to be that of the record. */
    @Test
    void killsNoOtherProcessThatReadsTheRecord() throws IOException {
        ProcessDriver driver = openDriver("sleep", "60");
        long pid = startSessionLeader(driver);
        Process reader = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec sleep 60 9<\"$0\"",
                        dataDirectory.resolve("servers/orders/db.process").toString())
                .start();
        try {
            await().until(() -> Files.exists(Path.of("/proc/" + reader.pid() + "/fd/9")));
            assertThat(listPids()).containsExactly(pid);

            driver.killInstance(instance);
            waitForState(driver, State.EXITED);

            assertThat(reader.isAlive()).isTrue();
        } finally {
            reader.destroyForcibly();
        }
    }

    @Test
    void ignoresRecordTornByPowerLoss() throws IOException {
        Files.createFile(
                Files.createDirectories(dataDirectory.resolve("servers/orders")).resolve("db.process"));

        assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
    }

    /** Like a bad sector, the start of a process's memory gives {@code EIO}. */
    @Test
    void ignoresUnreadableRecordOfExitedServer() throws IOException {
        Path groupDirectory = Files.createDirectories(dataDirectory.resolve("servers/orders"));
        Files.createSymbolicLink(groupDirectory.resolve("db.process"), Path.of("/proc/self/mem"));

        assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
    }

    @Test
    void refusesToOpenWithUnreadableRecordOfRunningServer() throws IOException {
        Process server = new ProcessBuilder("sh", "-c", "exec 9</proc/$$/mem; echo; read -r line").start();
        try {
            assertThat(server.getInputStream().read()).isEqualTo('\n');
            Path groupDirectory = Files.createDirectories(dataDirectory.resolve("servers/orders"));
            Files.createSymbolicLink(groupDirectory.resolve("db.process"), Path.of("/proc/" + server.pid() + "/mem"));

            assertThatThrownBy(() -> openDriver("false")).hasMessageContainingAll("db.process", "pid=" + server.pid());
        } finally {
            server.destroyForcibly();
        }
    }

    @Test
    void killsChildThatOutlivesLeaderAndIgnoresSigterm() throws IOException {
        ProcessDriver driver = openDriver("sh", "-c", "trap '' TERM; sleep 60 &");
        driver.startInstance(instance, createServer(Map.of()));
        waitForState(driver, State.EXITING);

        driver.requestStop(instance);
        assertThat(listPids()).hasSize(1);
        long childPid = listPids().getFirst();
        driver.killInstance(instance);
        waitForState(driver, State.EXITED);

        assertThat(ProcessStatus.listLiveProcesses()).noneMatch(process -> process.pid() == childPid);
    }

    /** {@code env -i} stands for a process title, and {@code 9<&-} for a server that closes inherited descriptors. */
    @ParameterizedTest
    @CsvSource(textBlock = """
        # prefix,            restartsNode
        env -i,              true
        9<&- env -i,         false
        env -i setsid -f,    true
        9<&- env -i setsid,  false
        9<&- env -i setsid -f, false
        9<&- env -i setsid -f, true
        """)
    void awaitsAndKillsChildThatOutlivesItsWrapper(String prefix, boolean restartsNode) throws IOException {
        Path pidFile = dataDirectory.resolve("servers/orders/child.pid");
        String child = "sh -c 'trap \"\" TERM; echo $$ > pid.tmp; mv pid.tmp child.pid; exec sleep 60'";
        ProcessDriver startingDriver = openDriver("sh", "-c", prefix + " " + child + "; sleep 60; true");
        startingDriver.startInstance(instance, createServer(Map.of()));
        await().until(() -> Files.exists(pidFile));
        long childPid = Long.parseLong(Files.readString(pidFile).strip());

        startingDriver.requestStop(instance);
        waitForState(startingDriver, State.EXITING);
        ProcessDriver driver = restartsNode ? openDriver("false") : startingDriver;
        assertThat(driver.inspectInstance(instance)).isEqualTo(State.EXITING);
        driver.killInstance(instance);
        waitForState(driver, State.EXITED);

        assertThat(ProcessStatus.listLiveProcesses()).noneMatch(process -> process.pid() == childPid);
    }

    @Test
    void sharesScansAmongServersThatStopTogether() throws Exception {
        int serverCount = 64;
        ProcessDriver driver = openDriver("sleep", "60");
        var barrier = new CyclicBarrier(serverCount);
        List<Callable<State>> stops = new ArrayList<>();
        for (int index = 0; index < serverCount; index++) {
            var server = new ServerInstance(
                    UUID.randomUUID(), "orders", "s" + index, "test", 7, instance.version(), List.of(), null);
            driver.startInstance(server, createServer(Map.of()));
            stops.add(() -> {
                barrier.await();
                driver.requestStop(server);
                return State.EXITING;
            });
        }

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            executor.invokeAll(stops);
        }

        await().until(() -> listPids().isEmpty());
        assertThat(driver.countScans()).isLessThan(serverCount);
    }

    @Test
    void ignoresDirectoryWithTheNameOfARecord() throws IOException {
        Files.createDirectories(dataDirectory.resolve("servers/orders/cache.process"));

        assertThat(openDriver("false").listAdoptedInstances()).isEmpty();
    }

    /** The machine has no guest, so it runs on after the power signal, and would exit at SIGTERM. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsPowerSignalToMachineAfterItsDriverWasRemoved(boolean wipesDataDirectory) throws IOException {
        var definition = new ProcessDefinition(
                DriverType.QEMU,
                List.of("qemu-system-x86_64", "-nodefaults", "-trace", "qemu_system_powerdown_request"),
                Duration.ofMinutes(7));
        ProcessDriver startingDriver =
                ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> Map.of("test", definition));
        startingDriver.startInstance(instance, new ServerSpec("db", 1, "test", Map.of(), Map.of(), List.of()));
        await().ignoreExceptions().until(() -> startingDriver.inspectInstance(instance) == State.RUNNING);
        Path workingDirectory = dataDirectory.resolve("servers/orders");
        Path logFile = Files.move(workingDirectory.resolve("db.log"), dataDirectory.resolve("db.log"));
        if (wipesDataDirectory) {
            try (Stream<Path> files = Files.list(workingDirectory)) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
        }

        ProcessDriver driver = ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> Map.of());
        driver.requestStop(instance);

        await().until(() -> Files.readString(logFile).contains("qemu_system_powerdown_request"));
        assertThat(driver.getStopGrace("test")).isEqualTo(Duration.ofMinutes(7));
        driver.killInstance(instance);
        await().ignoreExceptions().until(() -> driver.inspectInstance(instance) == State.EXITED);
        assertThat(QemuMonitor.chooseSocket(instance).socket().getParent()).doesNotExist();
    }

    @Test
    void signalsADaemonOnlyOnceItsServerHasExited() throws IOException {
        Path directory = dataDirectory.resolve("servers/orders");
        ProcessDriver driver = openDriver("sh", "-c", """
            setsid -f sh -c 'trap "echo daemon >> exits; exit" TERM; touch daemon.ready; while :; do sleep 0.05; done'
            trap 'sleep 1; echo server >> exits; exit' TERM
            touch server.ready
            while :; do sleep 0.05; done
            """);
        driver.startInstance(instance, createServer(Map.of()));
        await().until(() ->
                Files.exists(directory.resolve("daemon.ready")) && Files.exists(directory.resolve("server.ready")));

        driver.requestStop(instance);
        waitForState(driver, State.EXITED);

        assertThat(Files.readAllLines(directory.resolve("exits"))).containsExactly("server", "daemon");
    }

    @Test
    void shutdownStopsDatabaseOnlyAfterApplicationHasExited() throws IOException {
        Files.createFile(dataDirectory.resolve("identity.json"));
        ProcessDriver driver = openDriver("sleep", "60");
        var application =
                new ServerInstance(UUID.randomUUID(), "orders", "app", "test", 7, instance.version(), List.of(), null);
        driver.setStartOrder("orders", new ServerDriver.StartOrder(Map.of("db", 1, "app", 2), List.of()));
        driver.startInstance(instance, createServer(Map.of()));
        driver.startInstance(application, createServer(Map.of()));
        var shutdown = new HostShutdown(dataDirectory);

        shutdown.beginShutdown();

        assertThat(driver.inspectInstance(application)).isEqualTo(State.EXITING);
        assertThat(driver.inspectInstance(instance)).isEqualTo(State.RUNNING);
        driver.killInstance(application);
        await().until(() -> driver.inspectInstance(application) == State.EXITED);
        assertThat(driver.inspectInstance(instance)).isEqualTo(State.EXITING);
        assertThat(shutdown.wasKilled("orders", "app")).isTrue();
        assertThat(shutdown.wasKilled("orders", "db")).isFalse();
    }

    @Test
    void shutdownDoesNotNameAMigrationsTargetAsKilled() throws IOException {
        Files.createFile(dataDirectory.resolve("identity.json"));
        var definition = new ProcessDefinition(DriverType.QEMU, List.of("sh", "-c", "sleep 60"), Duration.ofSeconds(1));
        ProcessDriver driver =
                ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> Map.of("test", definition));
        driver.startIncomingInstance(instance, new ServerSpec("db", 1, "test", Map.of(), Map.of(), List.of()), 5);
        var shutdown = new HostShutdown(dataDirectory);
        shutdown.beginShutdown();

        await().until(() -> {
            driver.killInstance(instance);
            return driver.inspectInstance(instance) == State.EXITED;
        });

        assertThat(shutdown.wasKilled("orders", "db")).isFalse();
    }

    @Test
    void keepsARaisedStopGraceAfterItsDriverWasRemoved() throws IOException {
        Map<String, ProcessDefinition> definitions = new HashMap<>();
        List<String> command = List.of("sleep", "60");
        definitions.put("test", new ProcessDefinition(DriverType.PROCESS, command, Duration.ofSeconds(1)));
        ProcessDriver driver = ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> definitions);
        driver.startInstance(instance, createServer(Map.of()));
        definitions.put("test", new ProcessDefinition(DriverType.PROCESS, command, Duration.ofMinutes(7)));
        waitForState(driver, State.RUNNING);

        definitions.clear();

        assertThat(driver.getStopGrace("test")).isEqualTo(Duration.ofMinutes(7));
    }

    @Test
    void shutdownPreventsTheFirstStartOnAHost() throws IOException {
        Files.createFile(dataDirectory.resolve("identity.json"));
        ProcessDriver driver = openDriver("sleep", "60");

        new HostShutdown(dataDirectory).beginShutdown();

        assertThatThrownBy(() -> driver.startInstance(instance, createServer(Map.of())))
                .hasMessageContaining("the host is shutting down");
    }

    @Test
    void recreatesTheGatewayLinkOfAnAdoptedMachine() throws IOException {
        startSessionLeader(openDriver("sleep", "60"));
        Path monitorSocket = dataDirectory.resolve("cleaned/qmp");
        new ProcessRecordStore(dataDirectory)
                .createRecord(instance, new ProcessRecord.Driver(1000, monitorSocket.toString(), null));

        openDriver("false");

        assertThat(Files.readSymbolicLink(monitorSocket.resolveSibling("nbd.sock")))
                .isEqualTo(dataDirectory.resolve("gateway/nbd.sock"));
    }

    @Test
    void truncatesALargeLogAndKeepsItsEnd() throws IOException {
        ProcessDriver driver =
                openDriver("sh", "-c", "truncate --size=%d db.log; echo last line".formatted(ServerLogFile.MAX_BYTES));

        driver.startInstance(instance, createServer(Map.of()));
        await().until(() -> listPids().isEmpty());
        waitForState(driver, State.EXITED);

        assertThat(dataDirectory.resolve("servers/orders/db.log")).isEmptyFile();
        assertThat(driver.readLogs("orders", "db").toString()).contains("last line");
    }

    private long startSessionLeader(ProcessDriver driver) throws IOException {
        driver.startInstance(instance, createServer(Map.of()));
        long pid = listPids().getFirst();
        await().until(() ->
                ProcessHandle.of(pid).orElseThrow().info().command().orElse("").endsWith("sleep"));
        assertThat(ProcessStatus.findProcess(pid).sessionId()).isEqualTo(pid);
        return pid;
    }

    private ProcessDriver openDriver(String... command) throws IOException {
        var definition = new ProcessDefinition(DriverType.PROCESS, List.of(command), Duration.ofSeconds(1));
        return ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", null, () -> Map.of("test", definition));
    }

    private List<Long> listPids() throws IOException {
        return ProcessDriver.listManagedProcesses(dataDirectory).stream()
                .map(ManagedProcess::pid)
                .toList();
    }

    private void waitForState(ProcessDriver driver, State expectedState) {
        await().until(() -> driver.inspectInstance(instance) == expectedState);
    }

    private static ServerSpec createServer(Map<String, String> parameters) {
        return new ServerSpec("db", 1, "test", parameters, Map.of(), List.of(new DiskSpec("data", 4096)));
    }
}
