package dev.custody.lab.local;

import dev.custody.cli.Main;
import dev.custody.lab.link.LinkEmulator;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The command lines of a local cluster's processes, on the current JDK and class path. */
public final class JavaCommands {
    private static final List<String> COMMON_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xlog:disable",
            "-Xlog:all=warning:stderr",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders");

    /** The launcher points these at the installation's native libraries. */
    private static final List<String> NATIVE_LIBRARY_PROPERTIES = List.of("java.library.path", "ZstdNativePath");

    /** For processes that do little work: fewer threads, less memory and a faster start. */
    private static final List<String> SMALL_PROCESS_OPTIONS =
            List.of("-Xms16m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    /** A JVM sizes its collector and compiler thread pools as if it had the machine to itself. */
    private static final int MAX_NODE_PROCESSOR_COUNT = 8;

    /** On fewer processors, six JVMs' optimizing compilers take more time than they save: journal/demo.md. */
    private static final int MIN_OPTIMIZING_PROCESSOR_COUNT = 4;

    private JavaCommands() {}

    /** Returns the command that runs {@code custody} with {@code arguments}, for work that needs little memory. */
    public static List<String> buildCliCommand(String... arguments) {
        List<String> options = new ArrayList<>(SMALL_PROCESS_OPTIONS);
        options.add("-Xmx256m");
        return buildCommand(options, Main.class, arguments);
    }

    static List<String> buildNodeCommand(Path configurationFile, Path jvmOptionsFile) {
        int processorCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_NODE_PROCESSOR_COUNT);
        List<String> options = new ArrayList<>(readNodeOptions());
        options.addAll(List.of("-Xms256m", "-Xmx2g", "-XX:ActiveProcessorCount=" + processorCount));
        if (processorCount < MIN_OPTIMIZING_PROCESSOR_COUNT) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        options.add("@" + jvmOptionsFile);
        return buildCommand(options, Main.class, "node", "run", "--config", configurationFile.toString());
    }

    static List<String> buildLinkCommand(Path configurationFile) {
        List<String> options = List.of("-Xms64m", "-Xmx256m", "-XX:MaxDirectMemorySize=2g", "-XX:+UseSerialGC");
        return buildCommand(options, LinkEmulator.class, configurationFile.toString());
    }

    /** Returns the options that the launcher gives to {@code custody node run}. */
    private static List<String> readNodeOptions() {
        try (InputStream stream = JavaCommands.class.getResourceAsStream("node.options")) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the resource node.options", exception);
        }
    }

    private static List<String> buildCommand(List<String> options, Class<?> mainClass, String... arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON_OPTIONS);
        for (String property : NATIVE_LIBRARY_PROPERTIES) {
            command.add("-D%s=%s".formatted(property, System.getProperty(property)));
        }
        command.addAll(options);
        command.addAll(List.of("-cp", getAbsoluteClassPath(), mainClass.getName()));
        command.addAll(List.of(arguments));
        return command;
    }

    /** The processes have other working directories. */
    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
