package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.AuditEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Polls whether a region hears its peer, and checks that each automatic takeover followed a full period of silence. */
final class SilenceMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** An idle primary looks at its peer once a second. */
    private static final long TICK_MILLIS = 1_100;

    /** The peer was reachable at some instant between these wall clock times. */
    private record Contact(long startMillis, long endMillis) {}

    private final Site site;
    private final String groupName;
    private final List<Contact> contacts = new ArrayList<>();

    SilenceMonitor(Site site, String groupName) {
        this.site = site;
        this.groupName = groupName;
        pollStatus();
    }

    /** {@code periodMillis} is null if the spec has no automatic takeover. Returns the number of takeovers. */
    int checkTakeovers(Long periodMillis, List<Site> sites) {
        List<Long> creationEpochs = sites.stream()
                .flatMap(region -> region.awaitDetail(groupName).history().stream())
                .filter(event -> event.action().equals("create"))
                .map(HistoryEvent::epoch)
                .toList();
        List<HistoryEvent> takeovers = site.awaitDetail(groupName).history().stream()
                .filter(event ->
                        event.operator().equals(AuditEvent.AUTOMATIC_ACTOR) && !RequestOracle.isAutomaticRelease(event))
                .toList();
        for (int index = 0; index < takeovers.size(); index++) {
            HistoryEvent takeover = takeovers.get(index);
            assertThat(periodMillis).as("period that allowed %s", takeover).isNotNull();
            // The takeovers of a deleted group do not count for a later group of its name.
            long creationEpoch = creationEpochs.stream()
                    .filter(epoch -> epoch < takeover.epoch())
                    .reduce(0L, Math::max);
            long doublingCount = takeovers.subList(0, index).stream()
                    .filter(earlier -> earlier.epoch() > creationEpoch)
                    .count();
            long silenceStartMillis = takeover.timeMillis() - (periodMillis << doublingCount) + TICK_MILLIS;
            assertThat(contacts)
                    .as("contacts during the silence before %s", takeover)
                    .noneMatch(contact ->
                            contact.startMillis() > silenceStartMillis && contact.endMillis() < takeover.timeMillis());
        }
        return takeovers.size();
    }

    private void pollStatus() {
        long startMillis = getWallClockMillis();
        site.region().callGroup(groupName, new GroupRequest.GetQuickStatus()).thenAccept(status -> {
            if (status.peer() != null && status.peer().reachable()) {
                contacts.add(new Contact(startMillis, getWallClockMillis()));
            }
        });
        site.scheduler().schedule(POLL_INTERVAL, this::pollStatus);
    }

    private long getWallClockMillis() {
        return site.region().listNodes().getFirst().getProcess().loop().getWallClockMillis();
    }
}
