package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.storage.CorruptDataException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An image discards its receiver's log, so the stored placement must no longer count on that log. */
class RequiredMemberTest extends GroupFixture {
    @Test
    void damagedMemberReceivesNoImageUntilThePlacementOmitsIt() {
        var recorder = new MessageRecorder(region.getFabric());
        region.getCatalog().setMaxDelay(Duration.ofSeconds(1));
        region.getNode("n1")
                .findStateMachine(groupId)
                .getLog()
                .reportDamage(new CorruptDataException("a damaged index"));

        region.waitUntil("the placement omits n1", () -> {
            if (!listInSyncNames().contains("n1")) {
                return true;
            }
            assertEquals(List.of(), recorder.listMessages(CopyOffer.class));
            return false;
        });

        assertGroupConvergesWith(3);
        assertFalse(recorder.listMessages(CopyOffer.class).isEmpty());
    }
}
