package dev.custody.lab.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherOutputTest {
    @Test
    void keepsJvmWarningsOutOfStandardOutput(@TempDir Path directory) throws Exception {
        Path errorFile = directory.resolve("stderr");
        var builder = new ProcessBuilder(
                        "bash",
                        "-c",
                        "source ../packaging/libexec/launch.sh; exec_custody \"$CLASS_PATH\" native --version")
                .redirectError(errorFile.toFile());
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME", System.getProperty("java.home"),
                        "CLASS_PATH", System.getProperty("java.class.path"),
                        // The JVM warns of a young generation that exceeds the heap.
                        "CUSTODY_JAVA_OPTIONS", "-Xmn128m -Xmx64m"));

        Process process = builder.start();

        assertThat(process.inputReader().lines()).singleElement().asString().startsWith("custody ");
        assertThat(process.waitFor()).isZero();
        assertThat(Files.readString(errorFile)).contains("[warning]");
    }
}
