package dev.custody.storage.file;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A new file that is written from start to end, and created by its first write. */
public final class AppendFile {
    private final OutputFiles output;
    private final FileKind kind;
    private @Nullable String name;
    private long length = FileKind.HEADER_BYTES;

    public AppendFile(OutputFiles output, FileKind kind) {
        this.output = output;
        this.kind = kind;
    }

    public String getName() {
        if (name == null) {
            name = output.createFileWithHeader(kind);
        }
        return name;
    }

    public long getLength() {
        return length;
    }

    public void appendBytes(ByteBuffer source) {
        long position = length;
        length += source.remaining();
        output.write(getName(), position, source);
    }
}
