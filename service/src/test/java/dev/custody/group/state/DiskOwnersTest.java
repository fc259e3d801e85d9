package dev.custody.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.Attachment;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class DiskOwnersTest {
    private final DiskOwners owners = new DiskOwners();

    @Test
    void managedServerEndsTheOwnershipOfAnExternalInstance() {
        owners.claimDisk(new GroupCommand.ClaimDisk(0, 7));
        var owner = new DiskOwners.Owner(new UUID(1, 1), "north-1");
        owners.apply(1, new GroupCommand.AssignDisks(List.of(0), owner, "db", 0));

        owners.apply(2, new GroupCommand.AssignDisks(List.of(0), null, null, 0));

        assertThat(isFenced(null)).isFalse();
        assertThat(isFenced(7L)).isTrue();
        assertThat(owners.canClaimDisk(0, 7)).isFalse();
        assertThat(owners.canClaimDisk(0, 8)).isTrue();
    }

    private boolean isFenced(Long instanceNumber) {
        return owners.isFenced(new Attachment(
                0, 4096, 1, null, new Attachment.ServerIdentity(null, instanceNumber), 2, 0, null, null));
    }
}
