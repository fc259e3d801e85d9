package dev.custody.api;

import dev.custody.control.Maintenance;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Runs the check of the change that it was restricted to, and supports nothing beyond that. */
record CheckOnlyMaintenance(Supplier<Integer> checkChange) implements Maintenance {
    @Override
    public Maintenance restrictToChange(Supplier<Integer> newCheckChange) {
        return new CheckOnlyMaintenance(newCheckChange);
    }

    @Override
    public NodeChange setDraining(String nodeName, boolean draining, boolean dryRun) {
        throw runCheck();
    }

    @Override
    public NodeChange setMaintenance(String nodeName, Duration duration, boolean dryRun) {
        throw runCheck();
    }

    @Override
    public long readStopOrderVersion() {
        return -1;
    }

    @Override
    public void stopRegion() {
        throw runCheck();
    }

    @Override
    public NodeChange removeNode(String nodeName, boolean force, boolean dryRun) {
        throw runCheck();
    }

    @Override
    public List<String> listStallingNodes(List<Placement> placements) {
        return List.of();
    }

    @Override
    public Map<String, String> describeBlockedDrains() {
        return Map.of();
    }

    @Override
    public List<GroupRecoveryResult> recoverGroups(
            List<String> groupNames,
            Set<String> lostNodes,
            boolean acceptDataLoss,
            Map<String, String> confirmedRisks,
            boolean dryRun) {
        throw runCheck();
    }

    @Override
    public boolean allowGroupCreation(Set<String> lostNodes, boolean dryRun) {
        throw runCheck();
    }

    @Override
    public RegionRecoveryResult recoverRegion(
            String requestId,
            List<String> lostMembers,
            List<String> statedNodes,
            String confirmedRisk,
            boolean dryRun,
            Runnable recordAuditEvent) {
        throw runCheck();
    }

    @Override
    public RecoveryStatus getRecoveryStatus() {
        return new RecoveryStatus(Map.of(), false);
    }

    @Override
    public boolean isUnlistedGroup(String groupName) {
        return false;
    }

    private RuntimeException runCheck() {
        return new UnsupportedOperationException("the check passed with changeCount=" + checkChange.get());
    }
}
