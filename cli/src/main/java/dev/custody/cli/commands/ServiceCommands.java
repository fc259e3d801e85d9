package dev.custody.cli.commands;

import dev.custody.cli.CommandProvider;
import java.util.List;

/** The commands that run and operate the service. */
public final class ServiceCommands implements CommandProvider {
    @Override
    public List<Class<?>> listCommandClasses() {
        return List.of(
                AttachmentCommands.class,
                AuditCommands.class,
                BackupCommands.class,
                CompletionCommand.class,
                CredentialCommands.class,
                DeploymentCommands.class,
                DrillCommands.class,
                FailoverCommand.class,
                GroupCommands.class,
                JobCommands.class,
                LoginCommand.class,
                MirrorCommands.class,
                NodeCommands.class,
                RegionCommands.class,
                ReleaseCommand.class,
                ReportCommands.class,
                ResyncCommand.class,
                ServerCommands.class,
                StatusCommand.class,
                SupportCommands.class,
                TakeoverCommand.class,
                WitnessCommands.class);
    }
}
