package dev.custody.api;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.StateSize;
import dev.custody.model.Backup;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;

/** Blocking calls to groups' primaries, for request threads. */
final class GroupCalls {
    /** For a query of many groups, which reports the unavailable ones. */
    static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    /** For a call whose answer is required. It outlasts a change of primary. */
    static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration MAX_BATCH_DURATION = Duration.ofMinutes(10);

    /** The estimated heap for one group's call, its reply and its part of the response. */
    private static final long BYTES_PER_CALL = 4 << 10;

    /** The heap for a full page of backups, each with its spec. */
    private static final long DETAIL_PAGE_BYTES = 8 << 20;

    /** A spec is mostly short strings and small maps. */
    private static final long HEAP_BYTES_PER_SPEC_BYTE = 4;

    /** The estimated heap for a backup's label without its spec, or for an event of the history. */
    private static final long BYTES_PER_DETAIL_ENTRY = 512;

    private final GroupClient groupClient;

    GroupCalls(GroupClient groupClient) {
        this.groupClient = groupClient;
    }

    <R extends GroupReply> CompletableFuture<R> startCall(String groupName, GroupRequest<R> request, Duration timeout) {
        CallerScope.checkGroup(groupName);
        return groupClient.call(Names.deriveGroupId(groupName), request, timeout);
    }

    /** Sends {@code request} after each {@code interval} and ignores the replies, until the result is run. */
    Runnable repeatCall(String groupName, GroupRequest<?> request, Duration interval) {
        CallerScope.checkGroup(groupName);
        Future<?> repetition = ForkJoinPool.commonPool()
                .scheduleWithFixedDelay(
                        () -> groupClient.call(Names.deriveGroupId(groupName), request, interval),
                        interval.toMillis(),
                        interval.toMillis(),
                        TimeUnit.MILLISECONDS);
        return () -> repetition.cancel(false);
    }

    <R extends GroupReply> R callGroup(String groupName, GroupRequest<R> request, Duration timeout) {
        return awaitReply(groupName, startCall(groupName, request, timeout));
    }

    static <R extends GroupReply> R awaitReply(String groupName, CompletableFuture<R> call) {
        try {
            return call.join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof TimeoutException) {
                throw ApiException.createUnavailable(groupName);
            }
            throw exception;
        }
    }

    /**
     * Calls all the groups at once, and returns the replies by group name. It gives up on the remaining groups once no
     * reply has arrived for {@code idleTimeout}, so the timeout need not grow with the number of groups.
     */
    <R extends GroupReply> Map<String, R> callGroups(
            Collection<String> groupNames, Function<String, GroupRequest<R>> createRequest, Duration idleTimeout) {
        return callGroups(groupNames, groupName -> groupName, createRequest, idleTimeout);
    }

    /** Makes one call for each of {@code keys}, several of which may belong to one group, and returns the replies by key. */
    <K, R extends GroupReply> Map<K, R> callGroups(
            Collection<K> keys,
            Function<K, String> getGroupName,
            Function<K, GroupRequest<R>> createRequest,
            Duration idleTimeout) {
        RequestMemory.reserveOutput(keys.size() * BYTES_PER_CALL);
        Map<K, CompletableFuture<R>> calls = new HashMap<>();
        BlockingQueue<Optional<R>> completions = new LinkedBlockingQueue<>();
        try {
            for (K key : keys) {
                CompletableFuture<R> call =
                        startCall(getGroupName.apply(key), createRequest.apply(key), MAX_BATCH_DURATION);
                call.whenComplete((reply, _) -> completions.add(Optional.ofNullable(reply)));
                calls.put(key, call);
            }
            awaitCompletions(completions, calls.size(), idleTimeout);
        } finally {
            calls.values().forEach(call -> call.cancel(false));
        }
        Map<K, R> replies = new HashMap<>();
        calls.forEach((key, call) -> {
            if (call.state() == Future.State.SUCCESS) {
                replies.put(key, call.resultNow());
            }
        });
        return replies;
    }

    /** Returns the first page of each available group's detail. */
    Map<String, GroupReply.Detail> readDetails(Collection<String> groupNames, Duration idleTimeout) {
        return readDetails(groupNames, _ -> new GroupRequest.GetDetail(null), idleTimeout);
    }

    Map<String, GroupReply.Detail> readDetails(
            Collection<String> groupNames,
            Function<String, GroupRequest.GetDetail> createRequest,
            Duration idleTimeout) {
        RequestMemory.reserveOutput(DETAIL_PAGE_BYTES);
        return callGroups(groupNames, createRequest::apply, idleTimeout);
    }

    GroupReply.Detail readDetail(String groupName) {
        return readDetail(groupName, new GroupRequest.GetDetail(null));
    }

    GroupReply.Detail readDetail(String groupName, GroupRequest.GetDetail request) {
        RequestMemory.reserveOutput(DETAIL_PAGE_BYTES);
        return callGroup(groupName, request, COMMAND_TIMEOUT);
    }

    /** Returns the backups of {@code firstPage} and of all later pages, oldest first. */
    GroupReply.Detail joinAllPages(GroupRequest.GetDetail request, GroupReply.Detail firstPage) {
        Map<String, Backup> backupsById = new LinkedHashMap<>();
        Map<String, Long> storedBytesById = new LinkedHashMap<>();
        List<String> deletedPointIds = new ArrayList<>();
        GroupReply.Detail page = firstPage;
        while (true) {
            page.backups().forEach(backup -> backupsById.put(backup.id(), backup));
            storedBytesById.putAll(page.backupStoredBytes());
            deletedPointIds.addAll(page.deletedPointIds());
            if (!page.hasMoreBackups()) {
                return new GroupReply.Detail(
                        firstPage.status(),
                        firstPage.spec(),
                        firstPage.history(),
                        firstPage.specChanges(),
                        List.copyOf(backupsById.values()),
                        false,
                        storedBytesById,
                        firstPage.logIndex(),
                        firstPage.repairs(),
                        deletedPointIds);
            }
            page = callGroup(
                    page.status().name(),
                    request.continueAfter(page.backups().getLast().id()),
                    COMMAND_TIMEOUT);
            chargeReply(page);
        }
    }

    /** A detail's size is known only from its reply, and a request that reads thousands of them holds them all. */
    private static void chargeReply(GroupReply reply) {
        if (reply instanceof GroupReply.RpoRecord record) {
            RequestMemory.addOutput(BYTES_PER_DETAIL_ENTRY
                    * Stream.concat(
                                    Stream.of(record.history()),
                                    record.formerGroups().stream().map(GroupReply.FormerRpoRecord::history))
                            .mapToLong(history -> history.breaches().size()
                                    + history.recorded().size())
                            .sum());
        }
        if (reply instanceof GroupReply.Detail detail) {
            long specBytes = Stream.concat(
                            Stream.ofNullable(detail.spec()),
                            detail.backups().stream().map(Backup::spec))
                    .mapToLong(StateSize::measureSpec)
                    .sum();
            RequestMemory.addOutput(HEAP_BYTES_PER_SPEC_BYTE * specBytes
                    + BYTES_PER_DETAIL_ENTRY
                            * (detail.backups().size()
                                    + detail.history().size()
                                    + detail.specChanges().size()));
        }
    }

    private static <R extends GroupReply> void awaitCompletions(
            BlockingQueue<Optional<R>> completions, int callCount, Duration idleTimeout) {
        try {
            for (int remainingCount = callCount; remainingCount > 0; remainingCount--) {
                Optional<R> reply = completions.poll(idleTimeout.toMillis(), TimeUnit.MILLISECONDS);
                if (reply == null) {
                    return;
                }
                reply.ifPresent(GroupCalls::chargeReply);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
