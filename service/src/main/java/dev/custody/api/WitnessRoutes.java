package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.WitnessChange;
import dev.custody.control.ChangeScope;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.model.Addresses;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.NameLists;
import dev.custody.model.Placement;
import dev.custody.model.WitnessStatus;
import dev.custody.model.WriteRestriction;
import dev.custody.witness.RegionWitness;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shows, changes and resets the witness. */
record WitnessRoutes(Region region, GroupCalls calls, NodeMonitor monitor) {
    private static final String DRY_RUN = "dry_run";

    List<Route> listRoutes() {
        return List.of(
                Route.createGet("/v1/witness", _ -> monitor.getWitnessStatus()),
                Route.createChange(
                        "/v1/witness",
                        "change_witness",
                        RepeatPolicy.RERUN_IF_LATEST,
                        call -> changeWitness(call.readBody(WitnessChange.class), call),
                        DRY_RUN),
                Route.createChange(
                        "/v1/witness/reset",
                        "reset_witness",
                        RepeatPolicy.REPLAY_RESPONSE,
                        this::resetWitness,
                        DRY_RUN));
    }

    private WitnessStatus changeWitness(WitnessChange change, ApiCall call) {
        call.setRequestSubject(() -> RegionRoutes.PAIRING_SUBJECT);
        if (change.address() != null && !Addresses.isValidAddress(change.address())) {
            throw ApiException.createInvalidRequest(
                    "address: \"%s\" is invalid, expected HOST:PORT".formatted(change.address()));
        }
        if (change.settingsVersion() < 1) {
            throw ApiException.createInvalidRequest(
                    "settings_version: %d must be at least 1".formatted(change.settingsVersion()));
        }
        if (region.findRegionPair() == null) {
            throw new ApiException(
                    ApiError.Code.NOT_PAIRED,
                    "region %s is not paired; run `custody region pair`".formatted(region.getName()));
        }
        if (change.address() == null) {
            refuseGroups(
                    detail -> mayHold(detail) || needsWitnessLease(detail),
                    "these groups have on_isolation: hold in region %s, or do not answer: %s. Apply on_isolation: continue, and wait until it is mirrored");
        } else if (change.settingsVersion() > region.getWitness().getSettingsVersion()) {
            refuseGroups(
                    WitnessRoutes::needsWitnessLease,
                    "these groups have on_isolation: hold in region %s, and are split or cannot reach their standby, so a change would hold their writes: %s. Restore the link and resync them first");
        }
        if (call.getFlag(DRY_RUN)) {
            applyChange(region.getWitness(), change);
        } else {
            region.updateWitness(current -> applyChange(current, change), () -> call.beginChange(ChangeScope.PAIRING));
        }
        return monitor.getWitnessStatus();
    }

    private RegionWitness applyChange(RegionWitness current, WitnessChange change) {
        if (change.settingsVersion() > current.getSettingsVersion()) {
            return RegionWitness.createSettings(change.settingsVersion(), change.address());
        }
        if (change.settingsVersion() == current.getSettingsVersion()
                && Objects.equals(change.address(), current.address())) {
            return current;
        }
        throw new ApiException(
                ApiError.Code.REFUSED,
                "settings_version=%d must be above %d, which region %s has; repeat the command"
                        .formatted(change.settingsVersion(), current.getSettingsVersion(), region.getName()));
    }

    private void refuseGroups(Predicate<GroupReply.@Nullable Detail> isObstacle, String messageTemplate) {
        List<String> groupNames =
                region.listPlacements().stream().map(Placement::groupName).toList();
        Map<String, GroupReply.Detail> details = calls.readDetails(groupNames, GroupCalls.COMMAND_TIMEOUT);
        List<String> holdingNames = groupNames.stream()
                .filter(name -> isObstacle.test(details.get(name)))
                .toList();
        if (!holdingNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    messageTemplate.formatted(region.getName(), NameLists.abbreviateNames(holdingNames)));
        }
    }

    private static boolean mayHold(GroupReply.@Nullable Detail detail) {
        return detail == null || (detail.spec() != null && detail.spec().onIsolation() == GroupSpec.OnIsolation.HOLD);
    }

    /** A lease of the new witness counts only once the peer has logged the change, which only a standby does. */
    private static boolean needsWitnessLease(GroupReply.@Nullable Detail detail) {
        GroupReply.Status status = detail == null ? null : detail.status();
        GroupReply.PeerStatus peer = status == null ? null : status.peer();
        if (status == null || peer == null || status.state() != CustodyState.ACTIVE) {
            return false;
        }
        if (status.splitBrainRisk() && peer.state() != CustodyState.STANDBY) {
            // Writes that are held already lose nothing, and must not keep a lost witness from being replaced.
            return peer.needsWriteLease() && status.writeRestriction() != WriteRestriction.ISOLATED;
        }
        return !peer.reachable() && (peer.needsWriteLease() || (mayHold(detail) && !status.splitBrainRisk()));
    }

    private WitnessStatus resetWitness(ApiCall call) {
        call.checkEmptyBody();
        call.beginChange(ChangeScope.REGION);
        WitnessStatus status = monitor.getWitnessStatus();
        if (status.state() != WitnessStatus.State.AWAITING_PEER && status.state() != WitnessStatus.State.LEASED) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "region %s has no contact with a witness that waits for its peer; see `custody status`"
                            .formatted(region.getName()));
        }
        if (status.state() == WitnessStatus.State.AWAITING_PEER && !call.getFlag(DRY_RUN)) {
            region.updateWitness(RegionWitness::allowReset, () -> call.beginChange(ChangeScope.REGION));
        }
        return status;
    }
}
