package dev.custody.cli.commands;

import dev.custody.api.model.ServerChangeRequest;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.MaintenanceClient;
import dev.custody.model.FeatureLevels;
import dev.custody.model.ServerAction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "handover", description = "Declare an external server's live migration, before its target attaches.")
final class AttachmentHandoverCommand extends ServerChangeCommand {
    @Option(
            names = "--to-node",
            paramLabel = "NODE",
            description = "The node whose gateway the target uses. Optional with --cancel or --complete.")
    private @Nullable String nodeName;

    @Option(names = "--cancel", description = "Fence the target instead. It is refused once the source is fenced.")
    private boolean cancel;

    @Option(names = "--complete", description = "Fence the source now, and not at the target's first write.")
    private boolean complete;

    @Option(
            names = "--if-detached",
            description = "With --complete or --cancel: refuse while the side that it would fence is attached.")
    private boolean ifDetached;

    @Option(
            names = "--instance",
            paramLabel = "NUMBER",
            description = "The instance number in the target's export names. Only that instance is admitted.")
    private @Nullable Long instanceNumber;

    private boolean isDetachmentChecked;

    @Override
    ServerChangeRequest createRequest(ServerAction action, @Nullable String targetNode) {
        return new ServerChangeRequest(
                changeOptions.getRequestId(), action, targetNode, instanceNumber, ifDetached && !isDetachmentChecked);
    }

    @Override
    int runMaintenance(MaintenanceClient client) {
        if (cancel && complete) {
            throw new CommandException(ExitCode.USAGE, "pass only one of --cancel and --complete");
        }
        if (ifDetached && !complete && !cancel) {
            throw new CommandException(ExitCode.USAGE, "--if-detached applies only to --complete and --cancel");
        }
        if (instanceNumber != null && (complete || cancel)) {
            throw new CommandException(ExitCode.USAGE, "--instance applies only to a declaration");
        }
        if ((ifDetached || instanceNumber != null) && client.readFeatureLevel() < FeatureLevels.SECOND) {
            return completeDuringUpgrade(client);
        }
        if (cancel || complete) {
            return runChange(client, cancel ? ServerAction.CANCEL_HANDOVER : ServerAction.COMPLETE_HANDOVER, nodeName);
        }
        if (nodeName == null) {
            throw new CommandException(ExitCode.USAGE, "pass --to-node NODE, --cancel or --complete");
        }
        return runChange(client, ServerAction.DECLARE_HANDOVER, nodeName);
    }

    /** A primary of release 0.4.0 cannot decide {@code --if-detached}. The libvirt hook omits the other options after {@link ExitCode#USAGE}. */
    private int completeDuringUpgrade(MaintenanceClient client) {
        if (!complete) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--instance and --cancel --if-detached need release 0.5.0 on all nodes of both regions; omit the option until then");
        }
        String targetName = client.findSoleWritingNode(server.getGroupName(), server.getServerName());
        if (targetName == null || (nodeName != null && !nodeName.equals(targetName))) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "the source may still be attached; see `custody attachment list %s`"
                            .formatted(server.getGroupName()));
        }
        isDetachmentChecked = true;
        return runChange(client, ServerAction.COMPLETE_HANDOVER, targetName);
    }
}
