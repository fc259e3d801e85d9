package dev.custody.nbd;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Blocks;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.CreditPool;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of one shard's requests, from the arrival of a header until its reply has been sent. A request needs
 * credit from its group's pool, which connections get in turn, and then from the shard's, which groups share equally.
 * A stalled request gives the second back and keeps the first, so a stalled group delays only itself.
 */
final class ShardMemory {
    private static final long SHARD_BYTES = 160 << 20;

    /** For small requests, and for the groups that hold nothing. */
    private static final long SHARD_RESERVE_BYTES = 16 << 20;

    private static final long GROUP_BYTES = Blocks.MAX_REQUEST_BYTES + Request.OVERHEAD_BYTES;

    /** For the connections that hold nothing, because another client of their group may have stopped reading. */
    private static final long GROUP_RESERVE_BYTES = 15 << 20;

    /** Above this, queues grow only to a share, and requests stay in their sockets unless their group is serving. */
    private static final long PRESSURE_THRESHOLD_BYTES = 96 << 20;

    private static final long MAX_SMALL_REQUEST_BYTES = 32 << 10;

    /** A connection that uses the memory. */
    interface Client {
        /** Asks the client to repeat {@link Account#tryReserve}, in a later task. */
        void scheduleRetry();

        /** Closes the connection if it is waiting for its peer, and has made no progress since the previous call. */
        void closeIfStalled();
    }

    private record Group(Flow flow, CreditPool pool, Set<Account> accounts) {}

    private final EventLoop loop;
    private final CreditPool shardPool;

    /** For spilled data. The later writes that wait for it may fill {@link #shardPool}, and cannot be spilled to a full volume. */
    private final CreditPool reloadPool;

    /**
     * For the requests that wait for {@link #shardPool} while it has {@link #unspillableReservations}. Their group must have just
     * confirmed that it is serving, or the waiting writes of the stalled groups would fill this pool too.
     */
    private final CreditPool overflowPool;

    /** The stalled writes whose data the volume has refused. */
    private final Set<Reservation> unspillableReservations = new HashSet<>();

    /** Those that wait for {@link #shardPool}, and have not yet turned to {@link #overflowPool}. */
    private final Set<Reservation> waitingReservations = new LinkedHashSet<>();

    private final Map<Flow, Group> groups = new HashMap<>();

    ShardMemory(EventLoop loop) {
        this.loop = loop;
        shardPool = new CreditPool(loop, SHARD_BYTES, SHARD_RESERVE_BYTES);
        reloadPool = new CreditPool(loop, GROUP_BYTES, 0);
        overflowPool = new CreditPool(loop, GROUP_BYTES, 0);
    }

    Account openAccount(UUID groupId, Client client) {
        Group group = groups.computeIfAbsent(
                new Flow(TrafficClass.FOREGROUND, groupId),
                flow -> new Group(flow, new CreditPool(loop, GROUP_BYTES, GROUP_RESERVE_BYTES), new LinkedHashSet<>()));
        var account = new Account(group, client);
        group.accounts().add(account);
        return account;
    }

    /** A paused client keeps its connection unless others are waiting for the memory that it holds. */
    void evictStalledClients() {
        List<Account> accounts = groups.values().stream()
                .flatMap(group -> group.accounts().stream())
                .toList();
        Set<Flow> exhaustedGroups = new HashSet<>();
        boolean isShardExhausted = false;
        for (Account account : accounts) {
            isShardExhausted |=
                    account.restoringReservations.stream().anyMatch(reservation -> !reservation.hasMemory());
            Reservation waiter = account.reservationCount == 0 ? account.nextReservation : null;
            if (waiter != null && waiter.groupCredit != null) {
                exhaustedGroups.add(account.group.flow());
                isShardExhausted |= waiter.groupCredit.isGranted();
            }
        }
        for (Account account : accounts) {
            if (account.reservationCount > 0 && (isShardExhausted || exhaustedGroups.contains(account.group.flow()))) {
                account.client.closeIfStalled();
            }
        }
    }

    private void offerOverflowPool() {
        if (!unspillableReservations.isEmpty()) {
            List<Reservation> reservations = List.copyOf(waitingReservations);
            waitingReservations.clear();
            reservations.forEach(Reservation::awaitOverflowAdmission);
        }
    }

    /** One connection's reservations. */
    final class Account {
        private final Group group;
        private final Client client;

        /** The stalled requests that have given their memory back, and have asked for it again. */
        private final Set<Reservation> restoringReservations = new HashSet<>();

        private @Nullable Reservation nextReservation;
        private int reservationCount;
        private boolean isWaiting;
        private boolean isClosed;

        private Account(Group group, Client client) {
            this.group = group;
            this.client = client;
        }

        /**
         * Returns the memory of the next request, or null if the client must repeat the call when it is told to.
         *
         * @param awaitAdmission runs its argument, in a later task, once the group would serve the request. A call
         *     cancels the previous one
         */
        @Nullable
        Reservation tryReserve(long byteCount, Consumer<Runnable> awaitAdmission) {
            if (nextReservation == null) {
                startReservation(byteCount, awaitAdmission);
            }
            Reservation reservation = nextReservation;
            isWaiting = reservation == null || !reservation.hasMemory();
            if (isWaiting) {
                return null;
            }
            nextReservation = null;
            reservationCount++;
            return reservation;
        }

        /** Ends the wait of the next request. The other reservations stay until they are released. It is idempotent. */
        void closeAccount() {
            isClosed = true;
            if (nextReservation != null) {
                nextReservation.releaseCredits();
                nextReservation = null;
            }
            if (reservationCount == 0
                    && group.accounts().remove(this)
                    && group.accounts().isEmpty()) {
                groups.remove(group.flow());
            }
        }

        /** A group's queues may take a third of what the others leave, because its clients may stop reading their replies. */
        private boolean fitsShare(long byteCount) {
            return 2 * (group.pool().getUsedBytes() + byteCount) <= SHARD_BYTES - shardPool.getUsedBytes() - byteCount;
        }

        private void startReservation(long byteCount, Consumer<Runnable> awaitAdmission) {
            boolean isSmall = byteCount <= MAX_SMALL_REQUEST_BYTES;
            boolean isFirst = reservationCount == 0;
            if ((isSmall && isFirst) || shardPool.getUsedBytes() + byteCount <= PRESSURE_THRESHOLD_BYTES) {
                nextReservation = new Reservation(this, byteCount, awaitAdmission);
                nextReservation.requestGroupCredit();
            } else if (isSmall || isFirst || fitsShare(byteCount)) {
                var reservation = new Reservation(this, byteCount, awaitAdmission);
                nextReservation = reservation;
                awaitAdmission.accept(() -> {
                    if (!isClosed) {
                        reservation.requestGroupCredit();
                        client.scheduleRetry();
                    }
                });
            }
        }
    }

    /** The memory of one request. */
    final class Reservation {
        private final Account account;
        private final long byteCount;
        private final Consumer<Runnable> awaitAdmission;
        private CreditPool.@Nullable Credit groupCredit;

        /** Once granted, it is from any of the shard's three pools. */
        private CreditPool.@Nullable Credit shardCredit;

        /** Not null while the request waits in both pools. The first grant ends both waits. */
        private CreditPool.@Nullable Credit overflowCredit;

        /** Not null while the request waits for the shard's pool. */
        private @Nullable Runnable onGranted;

        private long stallTimeoutMillis = CreditPool.STALL_TIMEOUT_MILLIS;

        private Reservation(Account account, long byteCount, Consumer<Runnable> awaitAdmission) {
            this.awaitAdmission = awaitAdmission;
            this.account = account;
            this.byteCount = byteCount;
        }

        /** Runs {@code task}, which should lead to {@link #returnMemory}, if the request stalls while others wait. */
        void setReclaimer(Runnable task) {
            requireNonNull(shardCredit).setReclaimer(stallTimeoutMillis, task);
        }

        void clearReclaimer() {
            requireNonNull(shardCredit).clearReclaimer();
        }

        /** A request that has to start again would otherwise never end if it is merely slow. */
        void doubleStallTimeout() {
            stallTimeoutMillis *= 2;
        }

        /** Records that the request has stalled, and cannot give its memory back. */
        void markUnspillable() {
            unspillableReservations.add(this);
            offerOverflowPool();
        }

        void returnMemory() {
            endWait();
            unspillableReservations.remove(this);
            account.restoringReservations.remove(this);
            if (shardCredit != null) {
                shardCredit.releaseCredit();
            }
        }

        /** Returns whether the request has its memory now. Otherwise {@code onRestored} runs once it has. */
        boolean restoreMemory(Runnable onRestored) {
            if (!hasMemory()) {
                account.restoringReservations.add(this);
                requestShardCredit(onRestored);
            }
            return hasMemory();
        }

        /** Like {@link #restoreMemory}, for spilled data that is dropped again once it has been sent. */
        boolean reserveForReload(Runnable onReserved) {
            shardCredit = reloadPool.requestCredit(account.group.flow(), byteCount, false, onReserved);
            return hasMemory();
        }

        /** Call it once, when the request has ended. */
        void releaseReservation() {
            releaseCredits();
            account.reservationCount--;
            if (account.isClosed) {
                account.closeAccount();
            } else if (account.isWaiting) {
                if (account.reservationCount == 0 && account.nextReservation != null) {
                    account.nextReservation.allowReserves();
                }
                account.client.scheduleRetry();
            }
        }

        private boolean hasMemory() {
            return shardCredit != null && shardCredit.isGranted();
        }

        private void requestGroupCredit() {
            Runnable retry = account.client::scheduleRetry;
            groupCredit = account.group
                    .pool()
                    .requestCredit(account.group.flow(), byteCount, account.reservationCount == 0, () -> {
                        requestShardCredit(retry);
                        retry.run();
                    });
            if (groupCredit.isGranted()) {
                requestShardCredit(retry);
            }
        }

        private void requestShardCredit(Runnable callback) {
            shardCredit = shardPool.requestCredit(account.group.flow(), byteCount, mayUseShardReserve(), () -> {
                endWait();
                callback.run();
            });
            if (!hasMemory()) {
                onGranted = callback;
                waitingReservations.add(this);
                offerOverflowPool();
            }
        }

        /** A request that asks for its memory again has just been answered by its group. */
        private void awaitOverflowAdmission() {
            if (account.nextReservation == this) {
                awaitAdmission.accept(this::requestOverflowCredit);
            } else {
                loop.execute(this::requestOverflowCredit);
            }
        }

        private void requestOverflowCredit() {
            if (onGranted != null && overflowCredit == null) {
                overflowCredit =
                        overflowPool.requestCredit(account.group.flow(), byteCount, false, this::useOverflowCredit);
                if (overflowCredit.isGranted()) {
                    useOverflowCredit();
                }
            }
        }

        private void useOverflowCredit() {
            Runnable callback = requireNonNull(onGranted);
            requireNonNull(shardCredit).releaseCredit();
            shardCredit = overflowCredit;
            overflowCredit = null;
            endWait();
            callback.run();
        }

        private void endWait() {
            onGranted = null;
            waitingReservations.remove(this);
            if (overflowCredit != null) {
                overflowCredit.releaseCredit();
                overflowCredit = null;
            }
        }

        /** Call it when the connection's other requests have ended while this one waits. */
        private void allowReserves() {
            if (groupCredit != null) {
                groupCredit.allowReserve();
            }
            if (shardCredit != null && mayUseShardReserve()) {
                shardCredit.allowReserve();
            }
        }

        private boolean mayUseShardReserve() {
            return byteCount <= MAX_SMALL_REQUEST_BYTES
                    || account.group.accounts().stream().allMatch(member -> member.reservationCount == 0);
        }

        private void releaseCredits() {
            returnMemory();
            if (groupCredit != null) {
                groupCredit.releaseCredit();
            }
        }
    }
}
