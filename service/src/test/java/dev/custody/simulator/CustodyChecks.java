package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.model.Backup;
import java.util.Iterator;
import java.util.List;

/** Checks the custody histories that the two regions report for one group. */
final class CustodyChecks {
    private CustodyChecks() {}

    static void checkHistories(Detail north, Detail south) {
        assertThat(listIssuedEpochs(north))
                .as("epochs issued in north")
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(listIssuedEpochs(south))
                .as("epochs issued in south")
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(listIssuedEpochs(north).stream().filter(listIssuedEpochs(south)::contains))
                .as("epochs at which both regions were active")
                .isEmpty();
        checkStandDowns(north, south, "north");
        checkStandDowns(south, north, "south");
    }

    /** Each stand-down followed a strictly higher takeover of the peer, and labelled its backup with its own epoch. */
    private static void checkStandDowns(Detail local, Detail peer, String regionName) {
        long heldEpoch = 0;
        Iterator<Backup> backups =
                BackupCatalog.listOriginals(local, regionName).iterator();
        for (HistoryEvent event : local.history()) {
            if (event.action().equals("stand_down")) {
                Backup backup = backups.next();
                // A standby that is reseeded holds no epoch of its own: its backup carries the one that it followed.
                boolean wasStandby = backup.spannedEpochs().isEmpty();
                if (wasStandby) {
                    assertThat(backup.epoch())
                            .as("epoch of %s", backup)
                            .isIn(listIssuedEpochs(peer))
                            .isGreaterThanOrEqualTo(heldEpoch);
                    heldEpoch = backup.epoch();
                }
                assertThat(event.epoch())
                        .as("epoch followed by %s", event)
                        .isGreaterThanOrEqualTo(wasStandby ? heldEpoch : heldEpoch + 1)
                        .isIn(listIssuedEpochs(peer));
                assertThat(List.of(backup.region(), backup.epoch(), backup.requestId()))
                        .isEqualTo(List.of(regionName, heldEpoch, event.requestId()));
            }
            heldEpoch = event.epoch();
        }
    }

    private static List<Long> listIssuedEpochs(Detail detail) {
        return detail.history().stream()
                .filter(event ->
                        event.action().equals("create") || event.action().equals("takeover"))
                .map(HistoryEvent::epoch)
                .toList();
    }
}
