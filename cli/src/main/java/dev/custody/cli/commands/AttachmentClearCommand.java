package dev.custody.cli.commands;

import dev.custody.api.model.JobView;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.Collection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "clear",
        description =
                "Confirm that the groups' stale and disconnected clients have stopped, so that writes are accepted again.")
final class AttachmentClearCommand extends RoleJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Option(
            names = "--force",
            description =
                    "Clear although such a client is listed as connected, as after the loss of its host. That connection can never write.")
    private boolean force;

    @Override
    boolean isForced() {
        return force;
    }

    @Override
    void reviewPreviews(Collection<JobView> previews) {
        if (asksForConfirmation()) {
            previews.stream()
                    .flatMap(preview -> preview.results().stream())
                    .forEach(result ->
                            output.printWarning("%s, in a dry run: %s".formatted(result.group(), result.message())));
        }
    }

    @Override
    JobRunner.Order restrictOrder(JobRunner.Order order, Collection<JobView> previews) {
        return asksForConfirmation() ? confirmMessages(order, previews, _ -> true) : order;
    }

    private boolean asksForConfirmation() {
        return !changeOptions.confirmed && !changeOptions.dryRun;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                regionFilter.restrictClient(cluster),
                JobAction.CLEAR_ATTACHMENTS,
                JobTarget.NONE,
                "replica",
                "A stale client that is still running can then overwrite newer data. Clear the client entries of");
    }
}
