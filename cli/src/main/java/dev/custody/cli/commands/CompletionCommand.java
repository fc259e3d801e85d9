package dev.custody.cli.commands;

import dev.custody.cli.Main;
import dev.custody.cli.Output;
import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "completion",
        description = "Print the completion script for Bash and Zsh: source <(custody completion)")
final class CompletionCommand implements Runnable {
    @Mixin
    Output output;

    @Override
    public void run() {
        String script = AutoComplete.bash("custody", Main.createCommandTree());
        output.printResult(Map.of("script", script), () -> script);
    }
}
