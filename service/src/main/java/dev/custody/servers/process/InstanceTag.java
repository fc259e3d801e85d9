package dev.custody.servers.process;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A number that all descendants of an instance inherit, also a daemon that drops its parent, session, environment and descriptors.
 * It is the soft {@code RLIMIT_LOCKS}, which Linux has not enforced since 2.4.25, and which needs no privilege to set or read.
 */
final class InstanceTag {
    private static final Pattern LIMIT_LINE = Pattern.compile("^Max file locks +([0-9]+) ", Pattern.MULTILINE);

    private InstanceTag() {}

    /** Returns 62 bits of the ID, above any limit that an administrator would set. */
    static String formatTag(UUID instanceId) {
        return Long.toString(
                (instanceId.getMostSignificantBits() ^ instanceId.getLeastSignificantBits()) >>> 2 | 1L << 62);
    }

    /** Returns a command line that sets the tag, and replaces itself with {@code command}. A lower hard limit only prints an error. */
    static List<String> wrapCommand(UUID instanceId, List<String> command) {
        List<String> wrapped = new ArrayList<>(
                List.of("sh", "-c", "prlimit --pid $$ --locks=\"$0\": 9>&-; exec \"$@\"", formatTag(instanceId)));
        wrapped.addAll(command);
        return wrapped;
    }

    static @Nullable String findTag(ProcessStatus process) throws IOException {
        Matcher line = LIMIT_LINE.matcher(process.readLimits());
        return line.find() ? line.group(1) : null;
    }
}
