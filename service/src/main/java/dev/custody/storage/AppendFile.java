package dev.custody.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A new file that is written from start to end, and created by its first write. */
final class AppendFile {
    private final OutputFiles output;
    private final FileKind kind;
    private @Nullable String name;
    private long length = FileKind.HEADER_BYTES;

    AppendFile(OutputFiles output, FileKind kind) {
        this.output = output;
        this.kind = kind;
    }

    String getName() {
        if (name == null) {
            name = output.createFileWithHeader(kind);
        }
        return name;
    }

    long getLength() {
        return length;
    }

    void appendBytes(ByteBuffer source) {
        long position = length;
        length += source.remaining();
        output.write(getName(), position, source);
    }
}
