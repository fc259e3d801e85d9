package dev.custody.nbd;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of an option that names an export. {@code queries} are those of a meta context option. */
record OptionPayload(String exportName, List<String> queries) {
    /** Parses INFO or GO, or returns null. Information requests are ignored: the reply is always the same. */
    static @Nullable OptionPayload parseInfo(byte[] payload) {
        ByteBuffer input = ByteBuffer.wrap(payload);
        try {
            String exportName = readString(input);
            int requestCount = Short.toUnsignedInt(input.getShort());
            return input.remaining() == requestCount * Short.BYTES ? new OptionPayload(exportName, List.of()) : null;
        } catch (BufferUnderflowException _) {
            return null;
        }
    }

    /** Parses LIST_META_CONTEXT or SET_META_CONTEXT, or returns null. */
    static @Nullable OptionPayload parseMetaContext(byte[] payload) {
        ByteBuffer input = ByteBuffer.wrap(payload);
        try {
            String exportName = readString(input);
            long queryCount = Integer.toUnsignedLong(input.getInt());
            List<String> queries = new ArrayList<>();
            while (queries.size() < queryCount) {
                queries.add(readString(input));
            }
            return input.hasRemaining() ? null : new OptionPayload(exportName, queries);
        } catch (BufferUnderflowException _) {
            return null;
        }
    }

    private static String readString(ByteBuffer input) {
        int length = input.getInt();
        if (length < 0 || length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
