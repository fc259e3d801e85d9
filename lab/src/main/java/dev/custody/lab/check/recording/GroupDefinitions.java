package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupFile;
import dev.custody.model.GroupSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The group file entries of the checked groups. */
final class GroupDefinitions {
    /** Only resizes write to it, so they do not fence the group's writer. */
    static final String GROWING_DISK = "growing";

    /** Only an {@link AbandoningWriter} writes to it. */
    static final String RECONNECTED_DISK = "reconnected";

    /** Only a {@link MigratingWriter} uses it. */
    static final String MIGRATING_SERVER = "migrating";

    static final List<String> MIGRATING_DISKS = List.of("migrating-0", "migrating-1");

    private GroupDefinitions() {}

    /** {@code growingBytes} is null for a run with custody changes only, which has no such disk and, without a witness, no automatic takeover. */
    static GroupFile.Group defineGroup(String group, String region, @Nullable Long growingBytes, Workload workload) {
        String diskSize = Integer.toString(workload.diskBytes() + CellCodec.BLOCK_BYTES);
        List<GroupFile.Disk> disks = new ArrayList<>();
        for (int diskIndex = 0; diskIndex < CellCodec.DISK_COUNT; diskIndex++) {
            disks.add(new GroupFile.Disk(CellCodec.formatDiskName(diskIndex), diskSize));
        }
        disks.add(new GroupFile.Disk(RECONNECTED_DISK, Integer.toString(CellCodec.BLOCK_BYTES)));
        if (growingBytes != null) {
            disks.add(new GroupFile.Disk(GROWING_DISK, growingBytes.toString()));
        }
        List<GroupFile.Disk> migratingDisks = MIGRATING_DISKS.stream()
                .map(name -> new GroupFile.Disk(name, Integer.toString(CellCodec.BLOCK_BYTES)))
                .toList();
        return new GroupFile.Group(
                group,
                region,
                null,
                Recorder.RPO.toSeconds() + "s",
                workload.usesStrictRpo() ? GroupSpec.RpoPolicy.STRICT : null,
                null,
                List.of(
                        new GroupFile.Server(MIGRATING_SERVER, null, null, null, null, migratingDisks),
                        new GroupFile.Server("server", null, null, null, null, disks)),
                growingBytes == null && !workload.usesWitness() ? null : Recorder.AUTO_TAKEOVER.toSeconds() + "s",
                null,
                null,
                null,
                null,
                workload.usesRecoveryPoints() ? List.of(new GroupFile.Schedule("5s", "10s", null, null, null)) : null,
                null,
                workload.usesWitness() ? GroupSpec.OnIsolation.HOLD : null);
    }
}
