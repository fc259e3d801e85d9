package dev.custody.lab.local;

import dev.custody.cli.Output;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody local node}. */
@Command(name = "node", description = "Kill, pause, resume or start one node.")
final class LocalNodeCommand {
    /** The arguments that all subcommands share. */
    static final class Target {
        @Parameters(paramLabel = "NAME", description = "The node, such as north-1.")
        String nodeName;

        @Mixin
        DirectoryOption directoryOption;

        LocalCluster openCluster() {
            return directoryOption.openCluster();
        }

        void printResult(Output output, String description) {
            output.printResult(openCluster().readState().getNode(nodeName), () -> nodeName + " " + description);
        }
    }

    @Command(name = "kill", description = "Send SIGKILL. The node's managed servers keep running.")
    void killNode(@Mixin Target target, @Mixin Output output) throws IOException {
        target.openCluster().killNodes(List.of(target.nodeName));
        target.printResult(output, "is killed.");
    }

    @Command(name = "pause", description = "Send SIGSTOP.")
    void pauseNode(@Mixin Target target, @Mixin Output output) throws IOException {
        target.openCluster().pauseNode(target.nodeName);
        target.printResult(output, "is paused.");
    }

    @Command(name = "resume", description = "Send SIGCONT.")
    void resumeNode(@Mixin Target target, @Mixin Output output) throws IOException {
        target.openCluster().resumeNode(target.nodeName);
        target.printResult(output, "is resumed.");
    }

    @Command(name = "start", description = "Start a stopped node. Waits for it if the rest of its region is running.")
    void startNode(@Mixin Target target, @Mixin Output output) throws IOException {
        boolean ready = target.openCluster().startNode(target.nodeName);
        target.printResult(output, ready ? "is ready." : "is started, and may wait for its region's other nodes.");
    }
}
