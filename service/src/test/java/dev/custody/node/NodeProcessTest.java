package dev.custody.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Checks what {@link Node#run} sets for its whole process. Each case has a JVM of its own, whose standard error is never read. */
final class NodeProcessTest {
    private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";
    private static final int CACHE_TTL_SECONDS = 1;

    @TempDir
    Path directory;

    static final class FailingLookup {
        public static void main(String[] arguments) throws Exception {
            Path hostsFile = Path.of(System.getProperty(HOSTS_FILE_PROPERTY));
            initializeProcess(arguments[0]);
            for (String entry : new String[] {"127.0.0.2 north-1", "", "127.0.0.3 north-1", ""}) {
                Files.writeString(hostsFile, entry);
                Thread.sleep(TimeUnit.SECONDS.toMillis(CACHE_TTL_SECONDS) + 100);
                System.out.println(InetAddress.getAllByName("north-1")[0].getHostAddress());
            }
        }
    }

    static final class BlockedLog {
        public static void main(String[] arguments) {
            initializeProcess(arguments[0]);
            String text = "x".repeat(16 << 10);
            for (int lineIndex = 0; lineIndex < 100; lineIndex++) {
                LoggerFactory.getLogger(Node.class).error("{}", text);
            }
            System.out.println("logged");
        }
    }

    @Test
    void keepsTheLastAddressOfANameWhoseLookupFails() throws Exception {
        assertThat(runProcess(FailingLookup.class).lines())
                .containsExactly("127.0.0.2", "127.0.0.2", "127.0.0.3", "127.0.0.3");
    }

    @Test
    void runsAndExitsWhileStandardErrorIsBlocked() throws Exception {
        assertThat(runProcess(BlockedLog.class).lines()).containsExactly("logged");
    }

    private static void initializeProcess(String missingConfigurationFile) {
        assertThatException().isThrownBy(() -> Node.run(Path.of(missingConfigurationFile)));
    }

    private String runProcess(Class<?> mainClass) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output");
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-D%s=%s".formatted(HOSTS_FILE_PROPERTY, directory.resolve("hosts")),
                "-Dsun.net.inetaddr.ttl=" + CACHE_TTL_SECONDS,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.resolve("missing.yaml").toString());
        builder.environment().put("CUSTODY_LOG_LEVEL", "INFO");
        Process process = builder.redirectOutput(outputFile.toFile()).start();
        try {
            assertThat(process.waitFor(90, TimeUnit.SECONDS))
                    .as("the process has exited")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        return Files.readString(outputFile);
    }
}
