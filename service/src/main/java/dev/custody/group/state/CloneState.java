package dev.custody.group.state;

import static java.util.Objects.requireNonNull;

import dev.custody.model.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The backups in other groups' logs that a restored group or a drill depends on. It is part of {@link GroupState}. */
final class CloneState {
    @Stored("origin")
    private @Nullable CloneOrigin origin;

    @Stored("formerOrigins")
    private final List<CloneOrigin> formerOrigins = new ArrayList<>();

    @Nullable
    CloneOrigin getOrigin() {
        return origin;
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

    void attachOrigin(CloneOrigin newOrigin) {
        origin = newOrigin;
    }

    void detachOrigin() {
        if (origin != null) {
            formerOrigins.add(origin);
            origin = null;
        }
    }
}
