package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;
import static java.util.Objects.requireNonNullElse;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.ClusterClient.GroupListing;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.plan.PlanEstimate;
import dev.custody.cli.plan.PlanEstimate.Choice;
import dev.custody.cli.plan.PlanWriter;
import dev.custody.cli.plan.SplitGroup;
import dev.custody.cli.plan.SurvivorOverride;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "plan", description = "Compare both sides of split groups, and write an editable choice of survivors.")
final class ResyncPlanCommand extends ClusterCommand {
    @Mixin
    SelectionOptions selectionOptions;

    @Option(names = "--keep", required = true, paramLabel = "REGION", description = "The default survivor.")
    private String defaultSurvivor;

    @Option(
            names = "--prefer-written",
            description = "Where only one side has written since the fork, keep that side. --override still wins.")
    private boolean preferWritten;

    @Option(
            names = "--override",
            paramLabel = "REGION:MATCH",
            description =
                    "Keep REGION, which may be skip, for the groups that match KEY=VALUE or a name. Repeatable; the last match wins.")
    List<String> overrideTexts = new ArrayList<>();

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "The CSV file to write. Default: only show the plan.")
    private @Nullable Path file;

    @Option(
            names = {"-y", "--yes"},
            description = "Replace FILE without asking.")
    private boolean confirmed;

    @Override
    int runCommand(ClusterClient cluster) throws IOException {
        cluster.getRegion(defaultSurvivor);
        GroupListing listing = cluster.selectGroups(selectionOptions.requireSelection());
        if (!listing.source().failures().isEmpty()) {
            throw new CommandException("a plan needs both regions: "
                    + String.join("; ", listing.source().failures().values()));
        }
        boolean isComplete = reportOmittedGroups(listing);
        List<SplitGroup> groups = SplitGroup.listSplitGroups(listing);
        if (groups.isEmpty()) {
            throw new CommandException("no selected group is known to be split; see `custody group list`");
        }
        List<Choice> choices = chooseSurvivors(groups, cluster.listRegionNames());
        warnOf(
                groups.stream()
                        .filter(group -> group.findForkSnapshot() == null)
                        .map(SplitGroup::name),
                "the regions report no common fork for %s; if that lasts once the link is up, it needs resync --reseed");
        PlanEstimate estimate = PlanEstimate.createEstimate(listing.source());
        if (file != null) {
            if (Files.exists(file) && !confirmed) {
                Confirmation.askForConfirmation("Replace %s, and any edits in it?".formatted(file));
            }
            new PlanWriter(estimate).writePlan(file, choices);
        }
        PlanReport report = new PlanReport(estimate, choices);
        output.printResult(report.createDocument(), () -> report.formatText() + formatNextStep(choices.size()));
        report.findUnwrittenSurvivors().printWarning(output);
        report.findDeletedSurvivors().printWarning(output);
        return isComplete ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    private List<Choice> chooseSurvivors(List<SplitGroup> groups, List<String> regionNames) {
        List<Choice> choices = new ArrayList<>();
        groups.forEach(group -> choices.add(new Choice(
                group,
                preferWritten ? requireNonNullElse(group.findOnlyWrittenRegion(), defaultSurvivor) : defaultSurvivor)));
        for (String text : overrideTexts) {
            SurvivorOverride override = parseOverride(text, regionNames);
            if (groups.stream().noneMatch(override.condition())) {
                throw new CommandException("--override \"%s\" matches no group of the plan".formatted(text));
            }
            choices.replaceAll(choice -> override.condition().test(choice.group())
                    ? new Choice(choice.group(), override.survivor())
                    : choice);
        }
        return choices;
    }

    private static SurvivorOverride parseOverride(String text, List<String> regionNames) {
        try {
            return SurvivorOverride.parseText(text, regionNames);
        } catch (IllegalArgumentException exception) {
            throw new CommandException(ExitCode.USAGE, "--override \"%s\": %s".formatted(text, exception.getMessage()));
        }
    }

    /** Returns whether both regions answered for every selected group. */
    private boolean reportOmittedGroups(GroupListing listing) {
        Predicate<MergedGroup> isKnown =
                group -> Names.isDrillName(group.name()) || !group.regions().containsValue(null);
        warnOf(
                listing.groups().stream()
                        .filter(isKnown.and(group -> group.protection() != Protection.SPLIT))
                        .map(MergedGroup::name),
                "left out, because not split: %s");
        warnOf(
                listing.groups().stream().filter(isKnown.negate()).map(MergedGroup::name),
                "left out, because a region did not answer for them: %s; check: custody node list");
        return listing.groups().stream().allMatch(isKnown);
    }

    private void warnOf(Stream<String> groupNames, String template) {
        List<String> names = groupNames.toList();
        if (!names.isEmpty()) {
            output.printWarning(template.replace("%s", NameLists.abbreviateNames(names)));
        }
    }

    private String formatNextStep(int rowCount) {
        return file == null
                ? "\nTo apply this plan, write it with -o FILE."
                : "\nWrote %s to %s. Edit the column keep if needed, then: custody resync apply %2$s"
                        .formatted(formatCount(rowCount, "row"), file);
    }
}
