package dev.custody.lab.bench;

import dev.custody.lab.local.LocalCluster;
import java.util.List;

/**
 * The writes of one split group, each list in the order in which it takes effect.
 *
 * @param ongoingSource continues the survivor's writes during the resync
 * @param ongoingShare the group's fraction of {@code --write-rate}
 */
record GroupWorkload(
        int groupIndex,
        String survivorRegion,
        List<DiskWrite> mirroredWrites,
        List<DiskWrite> survivorWrites,
        List<DiskWrite> loserWrites,
        WriteSource ongoingSource,
        double ongoingShare) {
    String getName() {
        return StormParameters.formatGroupName(groupIndex);
    }

    String getLoserRegion() {
        return LocalCluster.getPeerRegion(survivorRegion);
    }
}
