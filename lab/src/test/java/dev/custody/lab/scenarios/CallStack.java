package dev.custody.lab.scenarios;

import com.sun.jdi.AbsentInformationException;
import com.sun.jdi.ArrayReference;
import com.sun.jdi.LongValue;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.StackFrame;
import com.sun.jdi.StringReference;
import com.sun.jdi.Value;
import dev.custody.model.Names;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The frames of a thread at a breakpoint, innermost first. */
record CallStack(List<StackFrame> frames) {
    /** Returns whether the thread is inside {@code method}, which has the form {@code Class.method}. */
    boolean isInside(String method) {
        return findFrame(method).isPresent();
    }

    /** Returns whether the thread is applying a committed log entry of the group. */
    boolean isApplyingEntry(String groupName) {
        return findFrame("GroupReplica.apply")
                .map(frame -> (LongValue) readValue(frame, "this.groupId.leastSigBits"))
                .filter(bits -> bits.value() == Names.deriveGroupId(groupName).getLeastSignificantBits())
                .isPresent();
    }

    /** {@code path} is {@code this} or a parameter of the innermost frame, followed by field names or array indexes, with dots. */
    @Nullable
    Value readValue(String path) {
        return readValue(frames.getFirst(), path);
    }

    /** Returns the empty string for null. */
    String readString(String path) {
        return readValue(path) instanceof StringReference string ? string.value() : "";
    }

    private Optional<StackFrame> findFrame(String method) {
        return frames.stream()
                .filter(frame -> (frame.location().declaringType().name() + "."
                                + frame.location().method().name())
                        .endsWith("." + method))
                .findFirst();
    }

    private static @Nullable Value readValue(StackFrame frame, String path) {
        List<String> names = List.of(path.split("\\."));
        try {
            Value value = names.getFirst().equals("this")
                    ? frame.thisObject()
                    : frame.getValue(frame.visibleVariableByName(names.getFirst()));
            for (String fieldName : names.subList(1, names.size())) {
                value = value instanceof ArrayReference array
                        ? array.getValue(Integer.parseInt(fieldName))
                        : readField((ObjectReference) value, fieldName);
            }
            return value;
        } catch (AbsentInformationException exception) {
            throw new IllegalStateException(
                    "path=" + path + " needs classes compiled with debug information", exception);
        }
    }

    private static @Nullable Value readField(ObjectReference object, String fieldName) {
        return object.getValue(object.referenceType().fieldByName(fieldName));
    }
}
