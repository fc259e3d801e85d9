package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;
import static dev.custody.cli.commands.Formats.formatDuration;
import static dev.custody.cli.commands.Formats.formatEnum;
import static dev.custody.cli.commands.Formats.formatList;

import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.EnsembleHealth.MemberState;
import dev.custody.api.model.RegionStatus;
import java.util.List;

/** The lines on a region's ZooKeeper ensemble, stalled groups and seeding. Each is empty if there is nothing to report. */
final class RegionHealthReport {
    private RegionHealthReport() {}

    static String formatServingCount(EnsembleHealth ensemble) {
        return "%d/%d%s"
                .formatted(
                        ensemble.countMembers(MemberState.SERVING),
                        ensemble.members().size(),
                        ensemble.hasQuorum() ? "" : ", no quorum");
    }

    static String formatEnsemble(String regionName, EnsembleHealth ensemble) {
        List<String> problems = ensemble.members().stream()
                .filter(member -> member.state() != MemberState.SERVING)
                .map(member -> member.name() + " is " + formatEnum(member.state()))
                .toList();
        if (problems.isEmpty()) {
            return "";
        }
        int spareCount =
                ensemble.countMembers(MemberState.SERVING) - (ensemble.members().size() / 2 + 1);
        String consequence = spareCount < 0
                ? "without a quorum, no job runs and no group replaces a failed node"
                : spareCount == 0 ? "one more failure ends the quorum" : "the quorum survives one more failure";
        return "ZooKeeper in %s: %s; %s.%n".formatted(regionName, formatList(problems), consequence);
    }

    static String formatRegion(RegionStatus status) {
        var text = new StringBuilder(formatEnsemble(status.region(), status.ensemble()));
        if (!status.awaitedNodes().isEmpty()) {
            text.append(
                    ("Unavailable groups in %s wait for %s. Start those nodes or, if they or their disks are lost, run:%n"
                                    + "  custody group recover --all --region %1$s --lost %2$s%n"
                                    + "Add any node that has lost its disk to --lost. If a named node is up, check its disk, its network and its log.%n")
                            .formatted(status.region(), String.join(",", status.awaitedNodes())));
        }
        status.keptCopies()
                .forEach((nodeName, groupNames) -> text.append(
                        ("Node %2$s keeps copies that may hold acknowledged writes which these groups lack: %3$s%n"
                                        + "  To give a copy up: custody group recover GROUP --region %1$s --lost %2$s --accept-data-loss%n"
                                        + "  To continue from it instead, name the group's other replicas in --lost.%n")
                                .formatted(status.region(), nodeName, String.join(", ", groupNames))));
        status.blockedDrains()
                .forEach((nodeName, blockage) ->
                        text.append("The drain of node %s waits: %s.%n".formatted(nodeName, blockage)));
        status.groupCountByStall()
                .forEach((kind, groupCount) -> text.append("Stalled in %s: the %s of %s. See: custody group list%n"
                        .formatted(status.region(), kind + "s", formatCount(groupCount, "group"))));
        RegionStatus.Seeding seeding = status.seeding();
        if (seeding != null && seeding.remainingBytes() > 0) {
            text.append("Seeding or catching up from %s: %s, %s left, about %s at the full link_rate.%n"
                    .formatted(
                            status.region(),
                            formatCount(seeding.groupCount(), "group"),
                            formatBytes(seeding.remainingBytes()),
                            formatDuration(seeding.remainingSeconds())));
        }
        return text.toString();
    }
}
