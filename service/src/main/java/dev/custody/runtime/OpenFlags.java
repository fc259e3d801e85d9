package dev.custody.runtime;

/** The flags of Linux's {@code open} whose values depend on the processor architecture. */
public final class OpenFlags {
    public static final int O_DIRECT = switch (System.getProperty("os.arch")) {
        case "aarch64" -> 0x10000;
        case "ppc64le" -> 0x20000;
        default -> 0x4000;
    };

    private OpenFlags() {}
}
