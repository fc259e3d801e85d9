package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.mirror.Layout;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backups in other groups' logs that a restored group, a drill or a new disk depends on. It is part of {@link GroupState}. */
final class CloneState {
    @Stored("origin")
    private @Nullable CloneOrigin origin;

    /** These are copied after {@link #origin}, and are read until then. */
    @Stored("queuedOrigins")
    private final List<CloneOrigin> queuedOrigins = new ArrayList<>();

    @Stored("formerOrigins")
    private final List<CloneOrigin> formerOrigins = new ArrayList<>();

    @Nullable
    CloneOrigin getOrigin() {
        return origin;
    }

    List<CloneOrigin> listOrigins() {
        return origin == null
                ? List.of()
                : Stream.concat(Stream.of(origin), queuedOrigins.stream()).toList();
    }

    @Nullable
    CloneOrigin findOrigin(int diskNumber) {
        for (CloneOrigin candidate : listOrigins()) {
            if (candidate.disk() == null || candidate.disk().number() == diskNumber) {
                return candidate;
            }
        }
        return null;
    }

    List<CloneOrigin> listFormerOrigins() {
        return formerOrigins;
    }

    void apply(GroupCommand.CloneCommand command) {
        switch (command) {
            case GroupCommand.RecordCopiedAddress(long address, long dataBytes) ->
                origin = requireNonNull(origin).withCopiedAddress(address, dataBytes);
            case GroupCommand.DetachOrigin _ -> detachOrigin();
            case GroupCommand.ForgetOrigin(String requestId) ->
                formerOrigins.removeIf(former -> former.requestId().equals(requestId));
        }
    }

    /** No origin may be attached yet. */
    void attachOrigins(@Nullable List<CloneOrigin> newOrigins) {
        if (newOrigins != null) {
            origin = newOrigins.getFirst();
            queuedOrigins.addAll(newOrigins.subList(1, newOrigins.size()));
        }
    }

    void detachOrigins() {
        formerOrigins.addAll(listOrigins());
        origin = null;
        queuedOrigins.clear();
    }

    /** Lists the disks of the read-only origins in the layout, which the snapshots carry to the standby. */
    void markIncompleteDisks(SnapshotChain chain, long timeMillis) {
        Layout layout = requireNonNull(chain.getLayout());
        Stream<Integer> copiedNumbers = listOrigins().stream()
                .filter(candidate -> !candidate.acceptsWrites())
                .flatMap(candidate -> candidate.listDiskNumbers().stream());
        chain.changeLayout(
                layout.withIncompleteDisks(Stream.concat(layout.listIncompleteDisks().stream(), copiedNumbers)
                        .distinct()
                        .toList()),
                timeMillis);
    }

    void completeDisk(GroupCommand.CompleteDisk completion, SnapshotChain chain) {
        detachDisks(List.of(completion.diskNumber()));
        Layout layout = requireNonNull(chain.getLayout());
        chain.changeLayout(
                layout.withIncompleteDisks(layout.listIncompleteDisks().stream()
                        .filter(number -> number != completion.diskNumber())
                        .toList()),
                completion.timeMillis());
    }

    /** Cancels the copies of the disks that are removed. */
    void detachDisks(List<Integer> diskNumbers) {
        List<CloneOrigin> origins = listOrigins();
        origin = null;
        queuedOrigins.clear();
        for (CloneOrigin candidate : origins) {
            if (candidate.disk() != null
                    && diskNumbers.contains(candidate.disk().number())) {
                formerOrigins.add(candidate);
            } else if (origin == null) {
                origin = candidate;
            } else {
                queuedOrigins.add(candidate);
            }
        }
    }

    private void detachOrigin() {
        if (origin != null) {
            formerOrigins.add(origin);
            origin = queuedOrigins.isEmpty() ? null : queuedOrigins.removeFirst();
        }
    }
}
