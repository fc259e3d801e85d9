package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.gateway.AttachResult;
import dev.custody.gateway.DiskHandle;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply.Detail;
import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A guest that stays attached to {@code GROUP/DISK} while random operations run. Once the disks' content is known to have been
 * replaced it reconnects and writes, which must fail. It writes at no other time, so it fences no {@link DiskClient}.
 */
final class StaleClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MIN_ATTACHED_DURATION = Duration.ofSeconds(10);
    private static final Duration MAX_ATTACHED_DURATION = Duration.ofSeconds(60);

    private final Site site;
    private final Scheduler scheduler;
    private final String groupName;
    private Session session;
    private boolean isStopped;
    private boolean hasRefusedWrite;

    StaleClient(Site site, String groupName) {
        this.site = site;
        this.scheduler = site.scheduler();
        this.groupName = groupName;
        pollGroup();
    }

    boolean hasRefusedWrite() {
        return hasRefusedWrite;
    }

    void stopClient() {
        isStopped = true;
        if (session != null) {
            session.endSession(DiskHandle::closeHandle);
        }
    }

    /** An entry stays if its gateway has crashed. The guest's last connection closes at the poll after its last reply. */
    void clearEntries() {
        scheduler.runFor(POLL_INTERVAL.multipliedBy(10));
        if (RandomOperations.isPlaced(site, groupName)) {
            site.clearAttachments(groupName);
        }
    }

    private void pollGroup() {
        if (isStopped) {
            return;
        }
        Session polledSession = session;
        boolean wasAttached = session != null && session.handle != null;
        if (RandomOperations.isPlaced(site, groupName)) {
            readDetail(detail -> {
                if (session == null
                        && detail.status().state() == CustodyState.ACTIVE
                        && listClearingJobs().stream().allMatch(Job::isFinished)) {
                    session = new Session();
                } else if (session != null && session.equals(polledSession)) {
                    session.handleDetail(detail, wasAttached);
                }
            });
        }
        scheduler.schedule(POLL_INTERVAL, this::pollGroup);
    }

    private void readDetail(Consumer<Detail> callback) {
        site.region()
                .callGroup(groupName, new GroupRequest.GetDetail(null))
                .thenAccept(detail -> scheduler.schedule(Duration.ZERO, () -> {
                    if (!isStopped) {
                        callback.accept(detail);
                    }
                }));
    }

    private void attachDisk(SimulatedNode.NodeProcess gateway, Consumer<DiskHandle> onAttached) {
        var export = new ExportName(groupName, GroupOracle.DISK_NAMES.getFirst(), null, null);
        gateway.loop()
                .execute(() -> gateway.gateway().attachDisk(export, "guest", result -> {
                    if (result instanceof AttachResult.Attached(DiskHandle handle)) {
                        onAttached.accept(handle);
                    }
                }));
    }

    private List<Job> listClearingJobs() {
        return site.operator().listJobs().stream()
                .filter(job -> job.getGroupName(0).equals(groupName))
                .filter(job -> List.of(JobAction.CLEAR_ATTACHMENTS, JobAction.RESTORE_IN_PLACE)
                        .contains(RegionRecord.getAction(job)))
                .toList();
    }

    private static List<HistoryEvent> listEventsBetween(Detail earlier, Detail later) {
        List<String> knownKeys =
                earlier.history().stream().map(StaleClient::formatKey).toList();
        return later.history().stream()
                .filter(event -> !knownKeys.contains(formatKey(event)))
                .toList();
    }

    private static String formatKey(HistoryEvent event) {
        return event.action().equals("create") ? event.action() + "@" + event.epoch() : event.requestId();
    }

    /** The history of a clone's origin lists the request too. */
    private boolean isCreation(HistoryEvent event) {
        if (!List.of("start_drill", "restore_as_group").contains(event.action())) {
            return event.action().equals("create");
        }
        Job job = site.region().getJobStore().findJob(Names.parseJobRequestId(event.requestId()));
        return !job.getGroupName(0).equals(groupName) || event.requestId().endsWith("/clone");
    }

    /** One run of the guest, from its first attach until it stops. */
    private final class Session {
        private final SimulatedNode.NodeProcess gateway =
                site.region().chooseNode().getProcess();
        private final long endMillis = scheduler.getTimeMillis()
                + scheduler
                        .drawDuration(MIN_ATTACHED_DURATION, MAX_ATTACHED_DURATION)
                        .toMillis();
        private final List<Job> clearingJobsBeforeAttach = listClearingJobs();
        private final List<SimulatedNode.NodeProcess> unansweredWriteGateways = new ArrayList<>();
        private Detail afterAttach;
        private DiskHandle handle;
        private boolean isStale;

        Session() {
            attachDisk(gateway, attached -> {
                handle = attached;
                if (!equals(session)) {
                    attached.closeHandle();
                }
            });
        }

        void handleDetail(Detail detail, boolean isAfterAttach) {
            if (scheduler.getTimeMillis() >= endMillis) {
                if (hasUnansweredWrite()) {
                    return;
                }
                boolean isKilled =
                        scheduler.getRandom().nextBoolean() || gateway.loop().isKilled();
                endSession(isKilled ? DiskHandle::abortHandle : DiskHandle::closeHandle);
                if (isKilled) {
                    site.operator().submitJob(JobAction.CLEAR_ATTACHMENTS, false, detail.status());
                }
            } else if (mayBeCleared()) {
                endSession(DiskHandle::closeHandle);
            } else if (isAfterAttach) {
                checkDetail(detail);
            }
        }

        void endSession(Consumer<DiskHandle> close) {
            session = null;
            closeAfterWrites(close);
        }

        /** DISC or a clear says that the guest has stopped, after which a write that is still in flight may succeed. */
        private void closeAfterWrites(Consumer<DiskHandle> close) {
            if (hasUnansweredWrite()) {
                scheduler.schedule(POLL_INTERVAL, () -> closeAfterWrites(close));
            } else if (handle != null) {
                gateway.loop().execute(() -> close.accept(handle));
            }
        }

        private boolean hasUnansweredWrite() {
            return unansweredWriteGateways.stream()
                    .anyMatch(process -> !process.loop().isKilled());
        }

        private void checkDetail(Detail detail) {
            afterAttach = afterAttach == null ? detail : afterAttach;
            assertThat(listEventsBetween(afterAttach, detail))
                    .as("unforced creations of %s while a client has an entry", groupName)
                    .noneMatch(StaleClient.this::isCreation);
            isStale |= detail.status().state() == CustodyState.STANDBY
                    || detail.status().deleted();
            if (isStale && detail.status().state() == CustodyState.ACTIVE) {
                reconnectAndWrite();
            }
        }

        /** A forced restore in place clears the entry if the connection has been closed, or the entry is stale already. */
        private boolean mayBeCleared() {
            return !listClearingJobs().equals(clearingJobsBeforeAttach);
        }

        private void reconnectAndWrite() {
            SimulatedNode.NodeProcess newGateway = site.region().chooseNode().getProcess();
            attachDisk(newGateway, newHandle -> {
                if (!equals(session) || mayBeCleared()) {
                    newHandle.closeHandle();
                    return;
                }
                unansweredWriteGateways.add(newGateway);
                newHandle.writeData(GroupOracle.CHECKED_BYTES, new byte[] {1}, error -> {
                    unansweredWriteGateways.remove(newGateway);
                    newHandle.closeHandle();
                    hasRefusedWrite |= error == DiskError.STALE_CLIENTS;
                    assertThat(error != null || !equals(session) || mayBeCleared())
                            .as(
                                    "a stale client's write to %s in %s fails",
                                    groupName, site.region().getName())
                            .isTrue();
                });
            });
        }
    }
}
