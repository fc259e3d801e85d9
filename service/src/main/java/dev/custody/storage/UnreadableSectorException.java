package dev.custody.storage;

import java.util.List;

/** The device failed a read. Unlike after a checksum mismatch, the stored bytes may be intact, and a later read may succeed. */
public final class UnreadableSectorException extends CorruptDataException {
    private static final long serialVersionUID = 1;

    public UnreadableSectorException(String message) {
        super(message);
    }

    private UnreadableSectorException(String message, List<AddressRange> ranges) {
        super(message, ranges);
    }

    @Override
    public CorruptDataException limitToRange(AddressRange range) {
        return new UnreadableSectorException(String.valueOf(getMessage()), List.of(range));
    }
}
