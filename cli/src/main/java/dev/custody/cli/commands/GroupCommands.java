package dev.custody.cli.commands;

import dev.custody.cli.Interruptible;
import picocli.CommandLine.Command;

@Command(
        name = "group",
        description = "Define and inspect protection groups.",
        subcommands = {
            GroupApplyCommand.class,
            GroupListCommand.class,
            GroupShowCommand.class,
            GroupHistoryCommand.class,
            GroupDiffCommand.class,
            GroupVerifyCommand.class,
            GroupRebuildCommand.class,
            GroupWaitCommand.class,
            GroupRecoverCommand.class,
            GroupRestoreCommand.class,
            GroupDeleteCommand.class
        })
final class GroupCommands implements Interruptible {}
