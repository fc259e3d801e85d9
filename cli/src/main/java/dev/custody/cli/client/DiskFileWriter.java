package dev.custody.cli.client;

import dev.custody.api.model.SparseStreamReader;
import java.io.Closeable;
import java.io.IOException;

/** Writes one disk of an export, from chunks in ascending order. */
interface DiskFileWriter extends Closeable {
    void writeChunk(SparseStreamReader.Chunk chunk) throws IOException;

    /** Completes the file and makes it durable. */
    ExportManifest.Disk finishFile() throws IOException;
}
