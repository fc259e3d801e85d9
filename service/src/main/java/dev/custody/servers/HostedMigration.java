package dev.custody.servers;

import dev.custody.model.HandoverStatus.Phase;
import dev.custody.servers.ServerDriver.State;
import dev.custody.servers.ServerMessage.MigrationEndpoint;
import dev.custody.servers.ServerMessage.MigrationOrder;
import dev.custody.servers.ServerMessage.MigrationReport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One instance's progress in the live migration that was declared at {@code logIndex}. Only the group's log ends it, so
 * at most one of the two machines runs on.
 *
 * @param endpoint where the target listens; on the source, null until it has begun to send
 */
record HostedMigration(
        long logIndex,
        Step step,
        @Nullable MigrationEndpoint endpoint,
        @Nullable String error,
        @Nullable String diskLayout) {
    /** {@code RESUMED} and {@code EXITED} are final. */
    enum Step {
        TRANSFERRING,
        TRANSFERRED,
        FAILED,
        RESUMED,
        EXITED
    }

    static HostedMigration createPending(long logIndex) {
        return new HostedMigration(logIndex, Step.TRANSFERRING, null, null, null);
    }

    HostedMigration withError(String message) {
        return new HostedMigration(logIndex, Step.FAILED, endpoint, message, diskLayout);
    }

    MigrationReport createReport() {
        return new MigrationReport(logIndex, endpoint, step == Step.TRANSFERRED, error, diskLayout);
    }

    /** {@code order} is the server's in a directive with {@code ownersLogIndex}. An older directive says nothing of this migration. */
    boolean hasEnded(@Nullable MigrationOrder order, long ownersLogIndex) {
        return ownersLogIndex > logIndex
                && (order == null || order.logIndex() != logIndex || order.phase() != Phase.PENDING);
    }

    /** Blocks, like the driver. */
    HostedMigration advanceTransfer(ServerDriver driver, ServerInstance instance, MigrationOrder order)
            throws IOException {
        driver.checkHostRunning();
        if (endpoint != null) {
            return driver.isMemoryTransferred(instance) ? withStep(Step.TRANSFERRED) : this;
        }
        if (instance.instanceId().equals(order.targetInstanceId())) {
            MigrationEndpoint listener = driver.listenForMemory(instance);
            return listener == null
                    ? this
                    : new HostedMigration(logIndex, step, listener, null, driver.describeDisks(instance));
        }
        if (order.endpoint() == null || driver.isFrozen(instance)) {
            return this;
        }
        String sourceLayout = driver.describeDisks(instance);
        driver.sendMemory(instance, logIndex, order.endpoint());
        return new HostedMigration(logIndex, step, order.endpoint(), null, sourceLayout);
    }

    /** Blocks, like the driver. The other machine has nothing to flush, and must not run. */
    HostedMigration applyOutcome(ServerDriver driver, ServerInstance instance, boolean isOwner) throws IOException {
        if (!isOwner) {
            driver.killInstance(instance);
        } else if (driver.resumeInstance(instance)) {
            return withStep(Step.RESUMED);
        }
        return driver.inspectInstance(instance) == State.EXITED ? withStep(Step.EXITED) : this;
    }

    private HostedMigration withStep(Step nextStep) {
        return new HostedMigration(logIndex, nextStep, endpoint, error, diskLayout);
    }
}
