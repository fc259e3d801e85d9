package dev.custody.control.jobs;

import dev.custody.model.Cbor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored form of job records: a format version byte, then gzipped CBOR. Results repeat. */
final class JobCodec {
    private static final int FORMAT_VERSION = 3;
    private static final Cbor CBOR = new Cbor(List.of(JobEvent.class));

    private JobCodec() {}

    static byte[] encode(Object value) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(FORMAT_VERSION);
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(CBOR.encode(value));
        }
        return bytes.toByteArray();
    }

    static <T> T decode(byte[] bytes, Class<T> type) throws IOException {
        InputStream stored = new ByteArrayInputStream(bytes);
        int formatVersion = stored.read();
        if (formatVersion != FORMAT_VERSION) {
            throw new IOException(
                    "job record has format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        try (InputStream input = new GZIPInputStream(stored)) {
            return CBOR.decode(input.readAllBytes(), type);
        }
    }
}
