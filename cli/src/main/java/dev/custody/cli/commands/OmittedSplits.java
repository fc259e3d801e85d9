package dev.custody.cli.commands;

import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.NameLists;
import dev.custody.model.Protection;
import java.util.List;

/** The groups that are or may be split, and that {@code --split} omits from a job in {@code regionName}, which has no flag. */
record OmittedSplits(String regionName, String peerName, List<MergedGroup> groups) {
    /** {@code candidates} are flagged in either region, or lack one region's answer. */
    static OmittedSplits findGroups(List<MergedGroup> candidates, String regionName, String peerName) {
        return new OmittedSplits(
                regionName,
                peerName,
                candidates.stream()
                        .filter(group -> {
                            MergedGroup.Side side = group.regions().get(regionName);
                            return side != null
                                    && side.state() != CustodyState.STANDBY
                                    && !side.splitBrainRisk()
                                    && (group.protection() == Protection.SPLIT
                                            || group.protection() == Protection.PEER_UNREACHABLE);
                        })
                        .toList());
    }

    void printWarnings(Output output) {
        printWarning(
                output,
                true,
                "%s has flagged the split, but %s has not learnt of it. Repeat the command once `custody group list` shows both flags"
                        .formatted(peerName, regionName));
        printWarning(
                output,
                false,
                "%s does not answer for them, so they may be split; check: custody node list".formatted(peerName));
    }

    /** A job that has left groups out is incomplete, even if all its own groups are done. */
    int adjustExitCode(int jobExitCode) {
        return jobExitCode == ExitCode.DONE && !groups.isEmpty() ? ExitCode.INCOMPLETE : jobExitCode;
    }

    private void printWarning(Output output, boolean hasPeerAnswered, String explanation) {
        List<String> names = groups.stream()
                .filter(group -> (group.regions().get(peerName) != null) == hasPeerAnswered)
                .map(MergedGroup::name)
                .toList();
        if (!names.isEmpty()) {
            output.printWarning("--split leaves out %s: %s".formatted(NameLists.abbreviateNames(names), explanation));
        }
    }
}
