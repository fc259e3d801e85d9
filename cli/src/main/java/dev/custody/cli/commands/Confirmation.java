package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import java.io.Console;

/** Asks the operator on the terminal before a destructive change. */
final class Confirmation {
    private Confirmation() {}

    /** Returns only if the answer is yes. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal; JDK 22 to 24 did not.
    static void askForConfirmation(String question) {
        Console console = System.console();
        if (console == null || !console.isTerminal()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "the command needs confirmation, but there is no terminal; nothing was changed. Pass --yes to confirm");
        }
        String answer = console.readLine("%s [y/N] ", question);
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new CommandException(ExitCode.INCOMPLETE, "not confirmed; nothing was changed");
        }
    }
}
