package dev.custody.transport.wire;

import java.io.IOException;

/** A message holds a record or an enum constant that this release does not have. */
public final class UnknownVariantException extends IOException {
    private static final long serialVersionUID = 1;

    UnknownVariantException(String typeName, int number) {
        super("number=%d names no %s of this release".formatted(number, typeName));
    }
}
